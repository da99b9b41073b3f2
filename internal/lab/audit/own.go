package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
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
	sockets  *sockets
	write    func([]byte) error
	replies  chan []byte
	sessions []access.Session
}

// attachAndDetach makes count attachments at portal, and ends about half as many of its earlier ones. It then ends
// the last, and returns that one's token.
func (o *ownAttachments) attachAndDetach(ctx context.Context, portal *topology.PortalEntry, count int) (token wire.Token, err error) {
	if o.portals[portal.ID] == nil {
		p := &ownPortal{replies: make(chan []byte, receiveQueueSize)}
		p.sockets = newSockets(context.WithoutCancel(ctx), netip.Addr{}, access.TransportUDP, func(packet []byte) {
			select {
			case p.replies <- packet:
			default:
			}
		})
		if p.write, err = p.sockets.connectPortal(portal); err != nil {
			p.sockets.close()
			return token, err
		}
		if o.portals == nil {
			o.portals = map[topology.RouterID]*ownPortal{}
		}
		o.portals[portal.ID] = p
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
	for deadline := time.Now().Add(stallTimeout); ctx.Err() == nil && time.Now().Before(deadline); {
		initiator, err := access.NewInitiator(portalKey, crypt.NewRandom())
		if err != nil {
			return wire.Token{}, err
		}
		initiator.Packet.Cookie = cookie
		_ = p.write(initiator.Packet.Append(nil)) // A failure is a loss.
		reply := p.waitForReply(initiator.Packet.ID)
		if reply.Kind == access.PacketCookie {
			cookie = reply.Cookie
			time.Sleep(min(reply.RetryAfter, handshakeTimeout))
		} else if session, handshakeResponse, isAuthentic := initiator.Finish(&reply); isAuthentic {
			lease := access.Request{Kind: access.MessageLease, Lease: access.Lease{Seconds: uint8(timing.MaxLeaseDuration / time.Second)}}
			_ = p.write(session.Seal(nil, lease.Append(nil))) // Without it the portal frees the entry after a few seconds.
			p.sessions = append(p.sessions, session)
			return handshakeResponse.Token, nil
		}
	}
	return wire.Token{}, fmt.Errorf("a portal accepted no attachment within %v", stallTimeout)
}

// waitForReply returns the zero packet after handshakeTimeout.
func (p *ownPortal) waitForReply(id access.AttachmentID) access.Packet {
	for timeout := time.After(handshakeTimeout); ; {
		select {
		case data := <-p.replies:
			if reply := new(access.Packet); reply.Parse(data) && reply.ID == id {
				return *reply
			}
		case <-timeout:
			return access.Packet{}
		}
	}
}

func (p *ownPortal) detachSession(index int) {
	_ = p.write(p.sessions[index].Seal(nil, (&access.Request{Kind: access.MessageDetach}).Append(nil))) // Otherwise its lease ends it.
	last := len(p.sessions) - 1
	p.sessions[index] = p.sessions[last]
	p.sessions = p.sessions[:last]
}

func (o *ownAttachments) close() {
	for _, p := range o.portals {
		for len(p.sessions) > 0 {
			p.detachSession(0)
		}
		p.sockets.close()
	}
}
