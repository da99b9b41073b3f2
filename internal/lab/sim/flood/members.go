package flood

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/router/udp"
)

// burstInterval is the time between the bursts of one member. It keeps a partner within its quota.
const burstInterval = 50 * time.Millisecond

var classes = map[string]wire.Class{
	workload.FloodInvite: wire.ClassInvite, workload.FloodInCall: wire.ClassInCall, workload.FloodRegister: wire.ClassRegister,
}

// members are registered phones that send each frame of one class many times. Each copy is valid, and
// costs the routers what a new frame would. A burst starts from a new operation, so no refusal or
// throttle delays it.
//
// Phone 2n floods. Phone 2n+1 is its partner in another region, and behaves.
type members struct {
	*Config
	class wire.Class
	host  *phone.Host
	*multiplier
	phones []member
}

type member struct {
	phone        phone.Phone
	id           identity.ID
	budget       budget
	isRegistered bool
	nextBurst    clock.Time
	// attempt is the call of the latest burst.
	attempt phone.CallID
}

func newMembers(config *Config, socket *udp.Socket, random *crypt.Random) *members {
	m := &members{Config: config, class: classes[config.Kind], phones: make([]member, 2*config.Sources)}
	m.multiplier = newMultiplier(socket, random, m.getCopyCount, func(index uint32, packet []byte) {
		m.phones[index].phone.HandlePacket(m.now, packet)
		m.handleEvents()
	})
	m.host = phone.NewHost(phone.HostConfig{
		Directory: m.replacePortalKeys(config.Directory), Random: random, SendPacket: m.forwardUp, TrackAttachment: m.trackAttachment,
	})
	for index := range m.phones {
		credentials := config.NewMember(index)
		credentials.Index = uint32(index)
		m.phones[index] = member{
			id: credentials.PrivateKey.GetID(), budget: budget{perSecond: config.PerSecond / float64(config.Sources)},
			nextBurst: m.now.Add(burstInterval * time.Duration(index) / time.Duration(len(m.phones))),
		}
		m.phones[index].phone.Initialize(m.host, credentials)
		m.network.SetAddress(uint32(index), config.GetAddress(index))
		m.logIn(index)
	}
	return m
}

func (m *members) logIn(index int) {
	regions := m.Directory.Regions
	_ = m.phones[index].phone.Login(m.now, regions[index%2*(len(regions)-1)].ID, true) // The region is in the directory.
}

func (m *members) getCopyCount(sender *phone.Phone, class wire.Class) int {
	index := sender.GetIndex()
	if class != m.class || index%2 == 1 || !m.phones[index].isRegistered {
		return 1
	}
	count := m.phones[index].budget.take(m.now)
	m.SentCount.Add(int64(count))
	return count
}

func (m *members) handleDatagram(now clock.Time, datagram *udp.Datagram) {
	m.now = now
	m.network.Receive(now, datagram)
}

func (m *members) handleEvents() {
	for event, found := m.host.PollEvent(); found; event, found = m.host.PollEvent() {
		switch event.Kind {
		case phone.EventRegistered:
			m.phones[event.Phone.GetIndex()].isRegistered = true
		case phone.EventRing:
			_ = event.Phone.Reject(m.now, event.Call) // The call may have ended already.
		default:
		}
	}
}

func (m *members) advance(now clock.Time) {
	m.now = now
	for index := range m.phones {
		member := &m.phones[index]
		if now >= member.phone.GetNextTimer() {
			member.phone.Advance(now)
		}
		if index%2 == 0 && member.isRegistered && now >= member.nextBurst {
			member.nextBurst = now.Add(burstInterval)
			m.startBurst(index)
		}
		m.handleEvents()
	}
}

// startBurst makes a flooder send a frame of the flood's class.
func (m *members) startBurst(index int) {
	flooder, partner := &m.phones[index], &m.phones[index+1]
	switch m.class {
	case wire.ClassRegister:
		m.logIn(index)
	case wire.ClassInvite:
		flooder.replaceAttempt(m.now, partner.id)
	default:
		partner.replaceAttempt(m.now, flooder.id) // The responses to an invite are in-call messages.
	}
}

// replaceAttempt abandons the previous attempt for a new one. The phone ends a share of attempts at
// once while its portal throttles it, so this repeats until one is sent.
func (m *member) replaceAttempt(now clock.Time, callee identity.ID) {
	const maxTries = 1000
	_ = m.phone.Hangup(now, m.attempt) // The attempt may have ended already.
	for try := 0; try < maxTries && m.phone.GetCallCount() == 0; try++ {
		m.attempt, _ = m.phone.Call(now, phone.Attempt{Callee: callee}) // The next burst tries again.
	}
}
