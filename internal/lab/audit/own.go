package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// handshakeTimeout replaces a handshake whose response is lost.
const handshakeTimeout = time.Second

// ownAttachments are the anonymous attachments that an arrivalCheck makes around each wake.
type ownAttachments struct {
	portals map[topology.RouterID]*ownPortal
}

type ownPortal struct {
	connection *net.UDPConn
	sessions   []access.Session
}

// attachAndDetach makes count attachments at portal, and ends about half as many of its earlier ones. It then ends
// the last, and returns that one's token.
func (o *ownAttachments) attachAndDetach(ctx context.Context, portal *topology.PortalEntry, count int) (token wire.Token, err error) {
	if o.portals[portal.ID] == nil {
		connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(portal.Addresses[0]))
		if err != nil {
			return token, err
		}
		if o.portals == nil {
			o.portals = map[topology.RouterID]*ownPortal{}
		}
		o.portals[portal.ID] = &ownPortal{connection: connection}
	}
	p := o.portals[portal.ID]
	for range count {
		if len(p.sessions) > 0 && rand.IntN(2) == 0 {
			p.detachSession(rand.IntN(len(p.sessions)))
		}
		token, err = p.attachSession(ctx, portal.PublicKey)
		if err != nil {
			return token, err
		}
	}
	p.detachSession(len(p.sessions) - 1)
	return token, nil
}

func (p *ownPortal) attachSession(ctx context.Context, portalKey [32]byte) (wire.Token, error) {
	var cookie access.Cookie
	buffer := make([]byte, access.MaxPacketSize)
	for deadline := time.Now().Add(stallTimeout); ctx.Err() == nil && time.Now().Before(deadline); {
		initiator, err := access.NewInitiator(portalKey, crypt.NewRandom())
		if err != nil {
			return wire.Token{}, err
		}
		initiator.Packet.Cookie = cookie
		_, _ = p.connection.Write(initiator.Packet.Append(nil)) // A failure is a loss.
		_ = p.connection.SetReadDeadline(time.Now().Add(handshakeTimeout))
		var reply access.Packet
		for err == nil && reply.ID != initiator.Packet.ID {
			var size int
			size, err = p.connection.Read(buffer)
			reply.Parse(buffer[:size])
		}
		if reply.Kind == access.PacketCookie {
			cookie = reply.Cookie
			time.Sleep(min(reply.RetryAfter, handshakeTimeout))
		} else if session, handshakeResponse, isAuthentic := initiator.Finish(&reply); isAuthentic {
			p.sessions = append(p.sessions, session)
			return handshakeResponse.Token, nil
		}
	}
	return wire.Token{}, fmt.Errorf("the portal at %v accepted no attachment within %v", p.connection.RemoteAddr(), stallTimeout)
}

func (p *ownPortal) detachSession(index int) {
	_, _ = p.connection.Write(p.sessions[index].Seal(nil, (&access.Request{Kind: access.MessageDetach}).Append(nil))) // Otherwise its lease ends it.
	last := len(p.sessions) - 1
	p.sessions[index] = p.sessions[last]
	p.sessions = p.sessions[:last]
}

func (o *ownAttachments) close() {
	for _, p := range o.portals {
		for len(p.sessions) > 0 {
			p.detachSession(0)
		}
		_ = p.connection.Close()
	}
}
