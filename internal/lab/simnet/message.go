package simnet

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Message is a packet between a phone and a portal, or a frame between two routers.
type Message struct {
	From, To *Machine
	// Via is the router from which To has received a frame whose route has changed, and otherwise nil.
	Via *Machine
	// Class is ClassControl for handshakes, keepalives and replication. Replies to registrations, and
	// refusals, are ClassInCall.
	Class wire.Class
	// Cause is the message that a router was handling when it sent this one, or nil.
	Cause *Message
	// Origin is the phone whose packet began the chain of causes. It is nil for replication, and for the
	// replies to a registration, which follow a commit.
	Origin *Phone
	// GrantedCall is the attempt for which the message permits a ring, at every hop from the lighthouse down. Package oracle sets it.
	GrantedCall *Call
	// Time is the true time at which the core sent the message.
	Time time.Duration
	// Deadline is the true time at which a frame expires. It is zero for a packet.
	Deadline time.Duration
	Data     []byte

	// id is shared by a chain of causes.
	id int
	// isTaken is set while a rule keeps the message from being sent.
	isTaken       bool
	bypassesRules bool
	transmit      func()
	wakeSender    func()
}

// GetHop returns the levels between which the message travels.
func (m *Message) GetHop() Hop { return Hop{m.From.Level, m.To.Level} }

// Send transmits a message that a rule kept. Each call sends another copy.
func (m *Message) Send() {
	m.From.network.logMessage(m, "released")
	m.isTaken = false
	m.transmit()
	if m.wakeSender != nil {
		m.wakeSender()
	}
}

var classNames = [wire.ClassCount]string{"control", "in-call", "register", "invite"}

func (m *Message) String() string {
	return fmt.Sprintf("%s #%d to %s, %d bytes, crc %08x", classNames[m.Class], m.id, m.To, len(m.Data), crc32.ChecksumIEEE(m.Data))
}

// send passes a new message through the rules. The first rule that takes it decides.
func (n *Network) send(m *Message) {
	n.messageCount, n.trafficSize = n.messageCount+1, n.trafficSize+len(m.Data)
	if limit := n.config.MaxTrafficSize; limit > 0 && n.trafficSize > limit {
		panic(fmt.Sprintf("message storm: %d messages total more than %d bytes", n.messageCount, limit))
	}
	if n.cause != nil && m.Origin == nil {
		m.Cause, m.Origin, m.id = n.cause, n.cause.Origin, n.cause.id
		if IsSignaling(m) {
			m.GrantedCall = n.cause.GrantedCall
		}
	} else {
		m.id = n.messageCount
	}
	m.Time = n.now
	for _, observer := range n.observers {
		observer.ObserveSend(m)
	}
	for _, rule := range n.rules {
		m.isTaken = !m.bypassesRules && rule.take(m)
		if m.isTaken {
			if m.Origin != nil && m.Class == wire.ClassInCall {
				m.Origin.InterceptionTime = n.now
			}
			return
		}
	}
	n.logMessage(m, "sent")
	m.transmit()
}

// deliver calls handle with message, which may be nil, as the cause of whatever handle sends.
func (n *Network) deliver(message *Message, handle func()) {
	for _, observer := range n.observers {
		if message != nil {
			observer.ObserveDelivery(message)
		}
	}
	n.cause = message
	handle()
	n.cause = nil
}

// Hop is a direction between two levels.
type Hop struct{ From, To topology.Level }

// The hops.
var (
	PhoneToPortal          = Hop{PhoneLevel, topology.Portal}
	PortalToRelay          = Hop{topology.Portal, topology.Relay}
	RelayToSpine           = Hop{topology.Relay, topology.Spine}
	SpineToLighthouse      = Hop{topology.Spine, topology.Lighthouse}
	LighthouseToLighthouse = Hop{topology.Lighthouse, topology.Lighthouse}
	LighthouseToSpine      = Hop{topology.Lighthouse, topology.Spine}
	SpineToRelay           = Hop{topology.Spine, topology.Relay}
	RelayToPortal          = Hop{topology.Relay, topology.Portal}
	PortalToPhone          = Hop{topology.Portal, PhoneLevel}
)

// CallPath lists the hops of a call message between identities of different lighthouse groups.
var CallPath = []Hop{
	PhoneToPortal, PortalToRelay, RelayToSpine, SpineToLighthouse, LighthouseToLighthouse,
	LighthouseToSpine, SpineToRelay, RelayToPortal, PortalToPhone,
}

func (h Hop) String() string { return formatLevel(h.From) + "-to-" + formatLevel(h.To) }

func formatLevel(level topology.Level) string {
	if level == PhoneLevel {
		return "phone"
	}
	return level.String()
}

// Filter selects messages. A rule matches the messages that all its filters select.
type Filter func(*Message) bool

// AtHop selects the messages of a hop.
func AtHop(hop Hop) Filter { return func(m *Message) bool { return m.GetHop() == hop } }

// From selects the messages that sender transmits.
func From(sender Node) Filter { return func(m *Message) bool { return m.From == sender.getMachine() } }

// To selects the messages that are addressed to receiver.
func To(receiver Node) Filter { return func(m *Message) bool { return m.To == receiver.getMachine() } }

// OfClass selects the messages of any of classes.
func OfClass(classes ...wire.Class) Filter {
	return func(m *Message) bool { return slices.Contains(classes, m.Class) }
}

// IsSignaling is the Filter of registrations, call messages and their replies.
func IsSignaling(m *Message) bool { return m.Class != wire.ClassControl }

// IsGrant is the Filter of the grants and invites that permit a ring. It needs the oracle.
func IsGrant(m *Message) bool { return m.GrantedCall != nil }

// IsResponseTo selects the in-call messages for a caller at their last hop, without the receipts and refusals that it has caused.
// A caller that gets none of them keeps inviting.
func IsResponseTo(caller *Phone) Filter {
	return func(m *Message) bool {
		return m.To == &caller.Machine && m.Class == wire.ClassInCall && m.Origin != caller
	}
}

// SentBy selects a phone's signaling at every hop, and the refusals that it causes.
func SentBy(origin *Phone) Filter {
	return func(m *Message) bool { return m.Origin == origin && IsSignaling(m) }
}
