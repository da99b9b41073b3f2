// Package portal is the core of a portal, which connects phones to the relays of their region. It
// knows each phone's network address, and never an identity or a phone's lighthouse group.
package portal

import (
	"math"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/health"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Socket sends packets to phones.
type Socket interface {
	// SendPacket copies packet. Delivery is best effort.
	SendPacket(to access.Endpoint, packet []byte)
}

// Config is what a portal needs besides its environment and view.
type Config struct {
	// StaticKey is the private X25519 key of the portal's entry in the directory.
	StaticKey crypt.Key
	Socket    Socket
}

// Portal implements node.Core.
type Portal struct {
	node.Environment
	view      *topology.View
	socket    Socket
	readiness node.Readiness
	announcer announcer
	health    health.Monitor
	// unreachableSpines is health.AllGroups during a lasting isolation.
	homeReports       health.HomeReports
	unreachableHomes  topology.HomeSet
	unreachableSpines topology.GroupSet
	// outageReports holds each relay's wire.ControlGroupOutage, from which groupOutage follows.
	outageReports health.Monitor
	groupOutage   access.GroupOutage
	returnEpoch   returnEpoch
	// portalReports holds each relay's wire.Control.LostPortals, and lostPortals is their intersection.
	portalReports health.LostPortalReports
	lostPortals   wire.PortalSet
	// briefOutageExpiry ends access.Reply.HasBriefOutage.
	briefOutageExpiry clock.Time

	staticKey crypt.PrivateKey
	// resetKey survives a restart, so that phones accept the resets of the next process.
	resetKey   crypt.Key
	cookieKey  crypt.Key
	boot       uint32
	clockEpoch clockEpoch

	attachments       table
	awaitedDeliveries awaitedDeliveries
	repairs           repairTable
	attachmentGauge   *metrics.Gauge
	sweepTime         clock.Time

	relayGate  *admission.Gate
	spineDelay admission.ReportedDelay
	// quota counts only handshakes. Each attachment has a frameQuota, whose window ends at quotaWindowEnd unless that is zero.
	quota          admission.Quota
	quotaWindowEnd clock.Time
	throttle       admission.Throttle
	loginBacklog   admission.BacklogReport
	yield          admission.Yield
	sourceSeed     uint64

	directory        []byte
	directoryVersion uint64
	pollTime         clock.Time

	draining bool
	// hasLoggedOutdatedPhone limits that warning to one per process, since anyone can provoke it.
	hasLoggedOutdatedPhone bool

	// Scratch space, so that a packet costs no allocation.
	received, plaintext, output [access.MaxPacketSize + access.DataOverhead]byte
}

// New returns a portal core.
func New(environment node.Environment, view *topology.View, config Config) *Portal {
	portal := &Portal{
		Environment:     environment,
		socket:          config.Socket,
		boot:            1 + environment.Random.Uint32N(math.MaxUint32),
		sourceSeed:      environment.Random.Uint64() | 1,
		attachments:     newTable(environment.Random),
		repairs:         repairTable{pool: access.Pool{Limit: maxRepairPackets}, timer: clock.Never},
		attachmentGauge: environment.Metrics.NewGauge("attachments", "Attachments in the portal's table."),
	}
	environment.Random.Fill(portal.cookieKey[:])
	portal.SetStaticKey(config.StaticKey)
	portal.SetView(0, view)
	return portal
}

// SetStaticKey replaces the key of new handshakes. Existing attachments are unaffected.
func (p *Portal) SetStaticKey(key crypt.Key) {
	p.staticKey, p.resetKey = *crypt.ImportPrivateKey(key), key.Derive("reset key", nil)
}

// SetView implements node.Core.
func (p *Portal) SetView(_ clock.Time, view *topology.View) {
	p.view = view
	p.relayGate = admission.NewGates(p.Network, view, topology.Relay, timing.AdmissionTarget, admission.GetExchangeDelay)[view.Self.Group].InheritLimit(p.relayGate)
}

// SetDirectory replaces the signed directory that phones can fetch, unless that one is newer.
func (p *Portal) SetDirectory(version uint64, signed []byte) {
	if version >= p.directoryVersion {
		p.directoryVersion, p.directory = version, signed
	}
}

// Drain tells every phone to move to another portal, and refuses new ones. Attachments keep working.
func (p *Portal) Drain() { p.draining = true }

// GetAttachmentCount returns the number of attachments, by which a driver follows a drain.
func (p *Portal) GetAttachmentCount() int { return p.attachments.getCount() }

// Advance implements node.Core.
func (p *Portal) Advance(now clock.Time) (clock.Time, error) {
	ready, next := p.readiness.Check(now, p.Network, p.view)
	if now >= p.sweepTime {
		p.sweepAttachments(now)
		p.repairs.pool.Shrink()
	}
	p.attachmentGauge.Set(float64(p.GetAttachmentCount()))
	next = min(next, p.quota.Advance(now), p.relayGate.Advance(now), p.throttle.Advance(now), p.loginBacklog.Advance(now), p.yield.Advance(now))
	if p.health.Check(now) {
		p.checkHealth(now)
		p.checkLostPortals(now)
	}
	ready = ready && !p.IsIsolated()
	p.Network.SetStatus(node.Status{Ready: ready, Boot: p.boot})
	p.updateClockEpoch()
	portalStatus := access.PortalStatus{
		Isolated: !ready, Draining: p.draining, UnreachableSpines: p.unreachableSpines,
		ClockEpoch: p.clockEpoch.number, GroupOutage: p.groupOutage,
	}
	next = min(next, p.sweepTime, p.health.Timer, p.advanceQuotas(now), p.advanceRepairs(now), p.announcePortalStatus(now, portalStatus))
	next = min(next, p.spineDelay.Advance(now))
	clear(p.received[:])
	clear(p.plaintext[:])
	clear(p.output[:])
	return next, nil
}

// HandlePacket processes one packet from anyone. packet is valid until the call returns.
func (p *Portal) HandlePacket(now clock.Time, from access.Endpoint, data []byte) {
	var packet access.Packet
	switch valid := packet.Parse(data); {
	case valid && packet.Kind == access.PacketData:
		p.handleData(now, from, &packet)
	case valid && packet.Kind == access.PacketInitiation:
		p.handleInitiation(now, from, &packet)
	case valid && packet.Kind == access.PacketAbandon:
		p.handleAbandon(from, &packet)
	case valid && packet.Kind == access.PacketProbe && p.IsIsolated():
		p.Metrics.CountDrop("probe_while_isolated") // A reply would attract the phone to this region.
		p.sendPacket(from, &access.Packet{Kind: access.PacketProbeRefusal, ID: packet.ID})
	case valid && packet.Kind == access.PacketProbe && p.isCutOff():
		p.sendPacket(from, &access.Packet{Kind: access.PacketHomeProbeReply, ID: packet.ID})
	case valid && packet.Kind == access.PacketProbe:
		p.sendPacket(from, new(newProbeReply(packet.ID, from.Port)))
	default:
		if outdated, isOutdated := access.ParseOutdated(data); isOutdated {
			p.handleOutdatedPacket(now, from, &outdated, data)
		} else {
			p.Metrics.CountDrop("malformed_packet")
		}
	}
}

func newProbeReply(id access.AttachmentID, sourcePort uint16) access.Packet {
	return access.Packet{Kind: access.PacketProbeReply, ID: id, Port: sourcePort}
}

func (p *Portal) newReset(id access.AttachmentID) access.Packet {
	return access.Packet{Kind: access.PacketReset, ID: id, ResetToken: p.deriveResetToken(id)}
}

func (p *Portal) sendPacket(to access.Endpoint, packet *access.Packet) {
	p.socket.SendPacket(to, packet.Append(p.output[:0]))
}
