package flood

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/sim/accessnet"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/router/udp"
)

// multiplier turns well-behaved phones into flooding ones. It ends their attachments, like a portal,
// and sends their frames many times over attachments of its own.
type multiplier struct {
	now          clock.Time
	network      *accessnet.Network
	random       *crypt.Random
	key          *crypt.PrivateKey
	portalKeys   map[topology.RouterID][32]byte
	getCopyCount func(*phone.Phone, wire.Class) int
	deliver      func(index uint32, packet []byte)
	// attachments has each element under the IDs of both its sessions.
	attachments     map[access.AttachmentID]*relayedAttachment
	message, packet [access.MaxPacketSize]byte
}

type relayedAttachment struct {
	phoneInitiation   access.Packet
	initiator         *access.Initiator
	toPhone, toPortal access.Session
}

func newMultiplier(socket *udp.Socket, random *crypt.Random, getCopyCount func(*phone.Phone, wire.Class) int, deliver func(uint32, []byte)) *multiplier {
	m := &multiplier{
		now: clock.Now(), random: random, key: crypt.ImportPrivateKey(crypt.Key{1}), getCopyCount: getCopyCount, deliver: deliver,
		portalKeys: map[topology.RouterID][32]byte{}, attachments: map[access.AttachmentID]*relayedAttachment{},
	}
	m.network = accessnet.New(socket, workload.Network{NATTimeout: time.Hour}, random.Rand, m.forwardDown)
	return m
}

// replacePortalKeys returns the directory for the phones.
func (m *multiplier) replacePortalKeys(original *topology.Directory) *topology.Directory {
	directory := *original
	directory.Regions = slices.Clone(directory.Regions)
	for regionIndex := range directory.Regions {
		portals := slices.Clone(directory.Regions[regionIndex].Portals)
		for index, portal := range portals {
			m.portalKeys[portal.ID], portals[index].PublicKey = portal.PublicKey, m.key.Public
		}
		directory.Regions[regionIndex].Portals = portals
	}
	return &directory
}

func (m *multiplier) trackAttachment(owner *phone.Phone, id access.AttachmentID, isOpen bool) {
	if a := m.attachments[id]; !isOpen && a != nil {
		m.network.TrackAttachment(owner.GetIndex(), a.initiator.Packet.ID, false)
		delete(m.attachments, a.initiator.Packet.ID)
		delete(m.attachments, id)
	}
}

func (m *multiplier) forwardUp(sender *phone.Phone, portal *topology.PortalEntry, class wire.Class, data []byte) {
	var packet access.Packet
	packet.Parse(data)
	a := m.attachments[packet.ID]
	if a == nil {
		initiator, err := access.NewInitiator(m.portalKeys[portal.ID], m.random)
		if err != nil {
			return
		}
		a = &relayedAttachment{initiator: initiator}
		a.phoneInitiation.Parse(slices.Clone(data))
		m.attachments[packet.ID], m.attachments[initiator.Packet.ID] = a, a
		m.network.TrackAttachment(sender.GetIndex(), initiator.Packet.ID, true)
	}
	if packet.Kind == access.PacketInitiation {
		a.initiator.Packet.Cookie, a.initiator.Packet.Priority = packet.Cookie, packet.Priority
		m.network.Send(m.now, sender.GetIndex(), portal, a.initiator.Packet.Append(m.packet[:0]))
	} else if incoming, _ := a.toPhone.Open(m.message[:], &packet); incoming.Message != nil {
		for range m.getCopyCount(sender, class) {
			m.network.Send(m.now, sender.GetIndex(), portal, a.toPortal.Seal(m.packet[:0], incoming.Message))
		}
	}
}

func (m *multiplier) forwardDown(index uint32, data []byte) {
	var packet access.Packet
	packet.Parse(data)
	switch a := m.attachments[packet.ID]; packet.Kind {
	case access.PacketData:
		if incoming, _ := a.toPortal.Open(m.message[:], &packet); incoming.Message != nil {
			m.deliver(index, a.toPhone.Seal(nil, incoming.Message))
		}
	case access.PacketResponse:
		if session, handshakeResponse, isAuthentic := a.initiator.Finish(&packet); isAuthentic {
			a.toPortal = session
			var response []byte
			a.toPhone, response, _ = access.Respond(nil, m.key, &a.phoneInitiation, &handshakeResponse, m.random)
			m.deliver(index, response)
		}
	default:
		packet.ID = a.phoneInitiation.ID
		m.deliver(index, packet.Append(nil))
	}
}
