package simnet

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// MembershipLifetime is the time after which the certificate of every identity expires.
const MembershipLifetime = 365 * 24 * time.Hour

// Identity is a member of the network.
type Identity struct {
	Name string
	ID   identity.ID
	Home topology.Home
	// Group is the lighthouse group that holds the binding.
	Group topology.GroupID
	// Phones holds the devices and processes that have the key.
	Phones []*Phone

	// DroppedReportCount is the sum of the counts of its phones' phone.EventDroppedReports.
	DroppedReportCount int
	// LossTime is when WipeGroup last erased its binding and records, or zero.
	LossTime time.Duration

	// earlierGroups lists the groups from which the slot has been moved.
	earlierGroups []topology.GroupID
	location      topology.GroupID
	index         history.Identity
	privateKey    identity.PrivateKey
	certificate   identity.Certificate
}

// Phone is one client process on a device, with the application that uses it. Reboot replaces its core.
type Phone struct {
	Machine
	Sleep
	Identity *Identity
	// Region is where the next login attaches. It starts as the regional home, or as 1.
	Region topology.GroupID
	// MaxCalls is phone.Config.MaxCalls. It takes effect at the first login of an incarnation.
	MaxCalls uint16
	// DeferRinging is phone.HostConfig.DeferRinging. It takes effect at the next incarnation.
	DeferRinging bool
	// PreviewCall is phone.HostConfig.PreviewCall. It takes effect at the next incarnation.
	PreviewCall func(phone.Caller) phone.Screening
	// ScreenCaller, if set, is phone.HostConfig.ScreenCaller.
	ScreenCaller func(phone.Caller) phone.Screening
	// NeedsDirectory, if set, is phone.HostConfig.NeedsDirectory.
	NeedsDirectory func(now, firstTime clock.Time) bool
	// HandleEvent, if set, is called after each event was recorded. It may act on the phone.
	HandleEvent func(*Event)
	// DefersAcknowledgments leaves the acknowledgment of rings and reports to AcknowledgeCalls. Otherwise it follows each at once.
	DefersAcknowledgments bool
	// Events holds the events of all incarnations.
	Events []*Event
	// Version is the last one that this incarnation had acknowledged.
	Version uint64
	// SavedVersion is the same for the device, and survives a reboot.
	SavedVersion uint64
	// ExtraDelay and BitRate apply to each direction of the phone's access link. Zero is no limit.
	ExtraDelay time.Duration
	BitRate    float64
	// BatchInterval, unless it is zero, makes that link deliver its packets at the next multiple of it.
	BatchInterval time.Duration
	// WallClockOffset is added to the wall clock.
	WallClockOffset time.Duration
	// UsesWebSocket makes the phone reach portals over ordered streams. It must be set before the first login.
	UsesWebSocket bool
	// InterceptionTime is when a rule last took one of the phone's in-call messages, at any hop, or zero.
	InterceptionTime time.Duration
	// DeliveryTime is when one of them last reached another phone, or zero.
	DeliveryTime time.Duration
	// ClaimCount is the number of invites that the phone has accepted on arrival, whether or not a grant has followed.
	ClaimCount int
	// PacketCount and ByteCount total the IP packets that were offered to that link.
	PacketCount, ByteCount int

	uplinkQueue, downlinkQueue bottleneck.Queue
	device                     uint64
	incarnation                uint64
	// supersedingVersion is the last result of GetSupersedingVersion. It survives a reboot.
	supersedingVersion uint64
	// hasLoggedOut is the same for HasLoggedOut.
	hasLoggedOut bool
	// savedEnds is the last result of EncodeEnds. It survives a reboot.
	savedEnds []byte
	// directory is the newest one that the phone has fetched. It survives a reboot.
	directory *topology.DirectoryCache
	host      *phone.Host
	// core is nil while the phone has no power.
	core         *phone.Phone
	isPreviewing bool
	hasLoggedIn  bool
	// application is nil unless AddApplication was called.
	application *Application
	// unacknowledged holds the rings and reports of this process that its application has not acknowledged.
	unacknowledged []*Event
	// isAwaitingAck is set from a login or roam until its acknowledgment.
	isAwaitingAck bool
	address       netip.AddrPort
	natExpiries   map[natMapping]time.Duration
	streams       map[streamKey]*stream
}

// AddPhone returns the powered, offline first device of a new identity. Successive identities belong to
// successive lighthouse groups, so a call between the first two takes every hop.
func (n *Network) AddPhone(name string) *Phone {
	return n.AddPhoneInGroup(name, topology.GroupID(1+len(n.Identities)%n.config.Shape.LighthouseGroups))
}

// AddPhoneInGroup is AddPhone for an identity of the given lighthouse group, and of its home.
func (n *Network) AddPhoneInGroup(name string, group topology.GroupID) *Phone {
	member, random := &Identity{Name: name, index: history.Identity(len(n.Identities))}, n.newRandom()
	member.Home = n.getGroupHome(group)
	slots := n.deployment.GetHome(member.Home).Slots
	if !slices.Contains(slots, group) {
		group = slots[0]
	}
	for member.Group != group {
		member.privateKey = identity.NewPrivateKey(drawKey(random))
		member.ID = member.privateKey.GetID()
		member.Group = slots[member.ID.GetSlot()]
	}
	member.certificate = must(identity.IssueCertificateForAddress(n.deployment.authority, identity.Address{ID: member.ID, Home: member.Home}, name, wallClockOrigin.Add(MembershipLifetime)))
	n.Identities = append(n.Identities, member)
	return n.addPhone(member, n.random.Uint64()|1)
}

// AddDevice returns another powered, offline device of the phone's identity.
func (p *Phone) AddDevice() *Phone {
	return p.network.addPhone(p.Identity, p.network.random.Uint64()|1)
}

// AddProcess returns a second, offline process on the same device. It needs no takeover to register.
func (p *Phone) AddProcess() *Phone {
	return p.network.addPhone(p.Identity, p.device)
}

func (n *Network) addPhone(member *Identity, device uint64) *Phone {
	p := &Phone{
		Machine:  Machine{Name: fmt.Sprintf("%s/%d", member.Name, len(member.Phones)+1), Level: PhoneLevel, network: n},
		Identity: member, Region: max(1, member.Home.GetRegion()), device: device, directory: n.deployment.directory, natExpiries: map[natMapping]time.Duration{},
		streams: map[streamKey]*stream{},
	}
	p.Location = p.Region
	p.moveAddress(n.drawIP())
	p.powerOn()
	n.Phones, member.Phones = append(n.Phones, p), append(member.Phones, p)
	return p
}

func (p *Phone) powerOn() {
	n := p.network
	n.lastIncarnation++
	p.stopProcess()
	p.resetClock()
	p.host = phone.NewHost(phone.HostConfig{
		Directory:      p.directory.Directory,
		FetchDirectory: true,
		DeferRinging:   p.DeferRinging,
		PreviewCall:    p.adaptPreview(),
		Random:         n.newRandom(),
		UsesWebSocket:  func(*phone.Phone) bool { return p.UsesWebSocket },
		SendPacket: func(_ *phone.Phone, portal *topology.PortalEntry, class wire.Class, packet []byte) {
			p.sendUplink(p.address, portal, class, packet)
		},
		SendMappingProbe: func(_ *phone.Phone, portal *topology.PortalEntry, packet []byte) bool {
			if !p.UsesWebSocket {
				p.sendUplink(p.getProbeAddress(), portal, wire.ClassControl, packet)
			}
			return !p.UsesWebSocket
		},
		NeedsDirectory: func(now, firstTime clock.Time, _ []byte) bool {
			return p.NeedsDirectory != nil && p.NeedsDirectory(now, firstTime)
		},
		ReadWallClock: func() time.Time { return wallClockOrigin.Add(p.network.now + p.WallClockOffset) },
		ScreenCaller: func(_ *phone.Phone, caller phone.Caller) phone.Screening {
			return p.screenCaller(caller)
		},
	})
	p.core, p.incarnation, p.Version, p.hasLoggedIn = p.newCore(), n.lastIncarnation, 0, false
	p.unacknowledged, p.isPreviewing = nil, p.PreviewCall != nil
}

func (p *Phone) newCore() *phone.Phone {
	core := new(phone.Phone)
	config := phone.Config{
		PrivateKey: p.Identity.privateKey, Certificate: p.Identity.certificate, Device: p.device, MaxCalls: p.MaxCalls,
		VersionHint: p.SavedVersion,
	}
	config.SetSupersedingVersion(p.supersedingVersion)
	core.Initialize(p.host, config)
	core.RestoreLogout(p.hasLoggedOut)
	if err := core.RestoreEnds(p.savedEnds); err != nil {
		panic(err)
	}
	return core
}

// IsPowered reports whether the phone has a process, paused or not.
func (p *Phone) IsPowered() bool { return p.core != nil }

// GetState returns the state of the registration, which is StateOffline without power.
func (p *Phone) GetState() phone.State {
	if !p.IsPowered() {
		return phone.StateOffline
	}
	return p.core.GetState()
}

// IsRegistered reports whether the phone is registered and its last login or roam is acknowledged.
func (p *Phone) IsRegistered() bool { return p.GetState() == phone.StateRegistered && !p.isAwaitingAck }

// IsCallable reports whether the phone believes that a call would reach it.
func (p *Phone) IsCallable() bool { return p.core.IsCallable() }

// IsOffline reports whether the phone is not registered and does not try to be.
func (p *Phone) IsOffline() bool { return p.GetState() == phone.StateOffline }

// IsLinkTooSlow reports whether the phone considers its access link too slow for calls.
func (p *Phone) IsLinkTooSlow() bool { return p.core.IsLinkTooSlow() }

// IsUnreachable reports whether no frame can reach the powered phone: it is paused, its lighthouse group has no
// leader, or it is registered and knows that it has no path.
func (p *Phone) IsUnreachable() bool {
	if p.IsPowered() && (p.IsPaused() || p.network.lacksLeader(p.Identity)) {
		return true
	}
	return p.GetState() == phone.StateRegistered && !p.core.IsCallable()
}

// IsIdle reports whether the call table is empty.
func (p *Phone) IsIdle() bool { return !p.IsPowered() || p.core.IsIdle() }

// HasTwoBoundPortals reports whether the phone's binding leads to it through two portals.
func (p *Phone) HasTwoBoundPortals() bool { return p.core.HasTwoBoundPortals() }

// GetPortals returns the portals of the established attachments.
func (p *Phone) GetPortals() (portals []*Router) {
	for _, id := range p.core.GetPortals() {
		if id != 0 {
			portals = append(portals, p.network.GetRouter(id))
		}
	}
	return portals
}

// GetAddress returns the phone's public address.
func (p *Phone) GetAddress() netip.AddrPort { return p.address }

// CountEvents returns the number of Events of a kind.
func (p *Phone) CountEvents(kind phone.EventKind) int {
	return len(slices.DeleteFunc(slices.Clone(p.Events), func(event *Event) bool { return event.Kind != kind }))
}

// Login starts a login that takes the identity over from any other device.
func (p *Phone) Login() { p.login(true) }

// LoginWithoutTakeover starts the login that an application makes by itself at start.
func (p *Phone) LoginWithoutTakeover() { p.login(false) }

func (p *Phone) login(takeover bool) {
	if p.IsPowered() && !p.hasLoggedIn {
		p.core, p.hasLoggedIn = p.newCore(), true
	}
	p.record(history.Event{Kind: history.KindLogin, Device: p.device})
	p.isAwaitingAck = true
	p.updateLocation()
	p.mustAct(fmt.Sprintf("login in region %d, takeover %t", p.Region, takeover), func(now clock.Time) error {
		return p.core.Login(now, p.Region, takeover)
	})
}

// Logout starts a logout.
func (p *Phone) Logout() error {
	return p.runAction("logout", func(now clock.Time) error {
		err := p.core.Logout(now)
		if err == nil {
			p.record(history.Event{Kind: history.KindLogout})
		}
		return err
	})
}

// Roam kills the phone's address, and reports a new one in region to the core.
func (p *Phone) Roam(region topology.GroupID) {
	p.moveAddress(p.network.drawIP())
	p.Region, p.isAwaitingAck = region, true
	p.updateLocation()
	p.mustAct(fmt.Sprintf("roam to region %d", region), func(now clock.Time) error { return p.core.ChangeNetwork(now, region) })
}

// RebindNAT changes the phone's public port without telling it.
func (p *Phone) RebindNAT() {
	p.network.Logf(p, "NAT rebinding")
	p.moveAddress(p.address.Addr())
}

// PowerOff ends the incarnation, paused or not, without a packet. It does nothing without power.
func (p *Phone) PowerOff() {
	if !p.IsPowered() {
		return
	}
	p.network.Logf(p, "power off")
	p.record(history.Event{Kind: history.KindPowerOff})
	core := p.core
	p.core = nil
	p.stopProcess()
	core.PowerOff()
	p.drainEvents()
}

// Reboot starts a new incarnation on the same device, which logs in without takeover.
func (p *Phone) Reboot() {
	p.PowerOff()
	p.powerOn()
	p.LoginWithoutTakeover()
}

// runAction calls a method of the core, and then does what a driver must after each such call.
func (p *Phone) runAction(description string, call func(now clock.Time) error) error {
	if p.paused || !p.IsPowered() {
		panic(fmt.Sprintf("%s cannot %s: it is paused or has no power", p, description))
	}
	p.network.Logf(p, "%s", description)
	err := call(p.readClock())
	if err != nil {
		p.network.Logf(p, "error: %v", err)
	}
	p.serveCore()
	return err
}

func (p *Phone) mustAct(description string, call func(now clock.Time) error) {
	if err := p.runAction(description, call); err != nil {
		panic(fmt.Sprintf("%s cannot %s: %v", p, description, err))
	}
}

func (p *Phone) handlePacket(message *Message) {
	if message.Origin != nil && message.Origin != p && message.Class == wire.ClassInCall {
		message.Origin.DeliveryTime = p.network.now
	}
	p.network.deliver(message, func() {
		callCount := p.core.GetCallCount()
		p.core.HandlePacket(p.readClock(), slices.Clone(message.Data))
		p.ClaimCount += max(p.core.GetCallCount()-callCount, 0)
		p.serveCore()
	})
}

// GetDirectory returns what the phone knows about the network.
func (p *Phone) GetDirectory() *topology.Directory { return p.directory.Directory }

// RemoveMemberPass makes the phone's requests those of an outsider who has the portals' addresses, until its next directory or reboot.
func (p *Phone) RemoveMemberPass() {
	directory := *p.directory.Directory
	directory.MemberPass = topology.MemberPass{}
	p.host.SetDirectory(&directory)
}

func (p *Phone) updateDirectory(event *phone.Event) {
	if cache := must(event.UpdateDirectory(p.readClock(), p.directory, p.directory.Directory)); cache != p.directory {
		p.directory = cache
		p.host.SetDirectory(cache.Directory)
	}
	p.wakeBy(0, p.advance)
}

func (p *Phone) advance() {
	p.core.Advance(p.readClock())
	p.serveCore()
}

// serveCore takes the events of the core and sets its timer.
func (p *Phone) serveCore() {
	if p.IsPowered() {
		p.supersedingVersion, p.hasLoggedOut, p.savedEnds = p.core.GetSupersedingVersion(), p.core.HasLoggedOut(), p.core.EncodeEnds()
	}
	p.drainEvents()
	if p.application != nil && p.application.process != nil {
		p.application.process.serve()
	}
	if p.IsPowered() {
		p.wakeBy(p.core.GetNextTimer(), p.advance)
	}
}

// ResumePostponedInvites reports the end of the wait of NeedsDirectory.
func (p *Phone) ResumePostponedInvites() {
	_ = p.runAction("resume the postponed invites", func(now clock.Time) error { // It fails only without power.
		p.core.ResumePostponedInvites(now)
		return nil
	})
}
