package simnet

import (
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// natMapping names the NAT's permission for one portal to reach one of the phone's sockets.
type natMapping struct {
	portal topology.RouterID
	public netip.AddrPort
}

// getProbeAddress returns the public address of the phone's second socket.
func (p *Phone) getProbeAddress() netip.AddrPort {
	return netip.AddrPortFrom(p.address.Addr(), p.address.Port()+1)
}

// sendUplink carries a packet from the phone's public address source to a portal.
func (p *Phone) sendUplink(source netip.AddrPort, entry *topology.PortalEntry, class wire.Class, packet []byte) {
	n, portal := p.network, p.network.GetRouter(entry.ID)
	p.natExpiries[natMapping{portal.ID, source}] = n.now + n.Conditions.NATTimeout
	message := &Message{From: &p.Machine, To: &portal.Machine, Class: class, Origin: p}
	transport := access.TransportUDP
	if p.UsesWebSocket {
		transport = access.TransportWebSocket
	}
	n.sendDatagram(p, portal, message, packet, func() {
		if process := portal.process; process != nil {
			portal.execute(func() {
				n.deliver(message, func() {
					process.portal.HandlePacket(portal.readClock(), access.NewEndpoint(source, transport), slices.Clone(message.Data))
				})
				process.wake()
			})
		}
	})
}

// SendPacket implements portal.Socket.
func (p *process) SendPacket(to access.Endpoint, packet []byte) {
	n, receiver := p.network, p.network.phonesByAddress[to.GetAddress()]
	message := &Message{From: &p.router.Machine, To: &receiver.Machine}
	if n.cause != nil {
		message.Class = n.cause.Class
	}
	n.sendDatagram(receiver, p.router, message, packet, func() {
		// A NAT keeps the mapping of a TCP connection for longer than any run.
		expiry := receiver.natExpiries[natMapping{p.router.ID, to.GetAddress()}]
		if expiry == 0 || expiry <= n.now && !receiver.UsesWebSocket {
			n.logMessage(message, "dropped by the NAT")
		} else if receiver.IsPowered() {
			receiver.execute(func() { receiver.handlePacket(message) })
		}
	})
}

// sendDatagram subjects a packet to the rules, the partitions and the conditions, and calls arrive
// for each copy that reaches the receiver's network.
func (n *Network) sendDatagram(p *Phone, portal *Router, message *Message, packet []byte, arrive func()) {
	if len(packet) > access.MaxPacketSize {
		n.AddViolation(RuleOversizedPacket, "%s sent %s", message.From, message)
	}
	message.Data = slices.Clone(packet)
	message.transmit = func() {
		if p.UsesWebSocket {
			p.sendSegment(portal, message.From == &p.Machine, func() (time.Duration, bool) { return p.drawTransit(message) }, arrive)
			return
		}
		delay, isDelivered := p.drawTransit(message)
		if !isDelivered {
			return
		}
		n.Schedule(delay, arrive)
		if n.random.Float64() < n.Conditions.Duplication {
			n.Schedule(drawDelay(n.random, delay, 3*n.Conditions.AccessJitter), arrive)
		}
	}
	if original := n.framePackets[string(packet)]; original != nil {
		// The access link repeats a frame. Rules act on frames, so the copy shares the original's fate.
		n.logMessage(original, "repeated")
		if !original.isTaken {
			original.transmit()
		}
		return
	}
	if message.Class != wire.ClassControl {
		n.framePackets[string(packet)] = message
	}
	n.send(message)
}

// drawTransit offers message to the phone's access link. It returns its delay, or false if it is lost.
func (p *Phone) drawTransit(message *Message) (time.Duration, bool) {
	n, size, queue := p.network, bottleneck.HeaderSize+len(message.Data), &p.downlinkQueue
	p.PacketCount, p.ByteCount = p.PacketCount+1, p.ByteCount+size
	if message.From == &p.Machine {
		queue = &p.uplinkQueue
	}
	delay, isQueued := queue.Enqueue(n.now, size, bottleneck.AccessBufferSize, p.BitRate)
	if !isQueued || n.isBlocked(message.From, message.To) || n.random.Float64() < n.Conditions.Loss {
		n.logMessage(message, "lost")
		return 0, false
	}
	if p.BatchInterval > 0 {
		delay += p.BatchInterval - (n.now+delay)%p.BatchInterval
	}
	return drawDelay(n.random, delay+p.ExtraDelay+n.Conditions.AccessDelay, n.Conditions.AccessJitter), true
}

// moveAddress gives the phone a new public address, with no NAT mapping. The old one is dead.
func (p *Phone) moveAddress(ip netip.Addr) {
	n := p.network
	p.address = netip.AddrPortFrom(ip, uint16(1024+len(n.phonesByAddress)))
	n.phonesByAddress[p.address], n.phonesByAddress[p.getProbeAddress()] = p, p
	clear(p.natExpiries)
	clear(p.streams)
}

// drawIP returns an IPv6 address, which is long enough never to match other bytes by chance.
func (n *Network) drawIP() netip.Addr {
	ip := [16]byte{0x20, 0x01, 0x0d, 0xb8}
	for index := 4; index < len(ip); index++ {
		ip[index] = byte(n.random.Uint32())
	}
	return netip.AddrFrom16(ip)
}
