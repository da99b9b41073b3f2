package oracle

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxAcknowledgmentDelay is how long before another device's acknowledgment a request may have arrived, and still commit after it.
const maxAcknowledgmentDelay = 2 * timing.MaxFrameLifetime

// holder follows which device holds an identity, also across a loss of all disks, after which package checker waives P2.
type holder struct {
	device uint64
	// hasLoggedOut is set from the EventLoggedOut of device to its next request for a binding.
	hasLoggedOut bool
	// startTime is the first acknowledgment of device since that of another.
	startTime time.Duration
	// version is that of the latest acknowledgment of device.
	version uint64
	// takeoverTimes is keyed by device. It and logoutTime hold the arrival of the latest request.
	takeoverTimes map[uint64]time.Duration
	logoutTime    time.Duration
	devices       map[*simnet.Phone]uint64
	// commitTimes is keyed by device, and holds the first reply that shows a commit.
	commitTimes map[uint64]time.Duration
	// acknowledgmentTimes is keyed by device, and holds the first reply with StatusAcknowledged, even if that was lost.
	acknowledgmentTimes map[uint64]time.Duration
	// takeoverIDs holds the IDs of the requests with takeover. takeoverCommitTimes is keyed by device, and holds the latest reply that
	// shows the commit of one.
	takeoverIDs         map[uint64]bool
	takeoverCommitTimes map[uint64]time.Duration
	// substitutes holds the devices that have logged in without takeover after a loss, until device has restored its binding.
	substitutes []uint64
	// committedDevice is that of the reply with the highest committed version, committedVersion, before the first loss.
	committedDevice, committedVersion uint64
}

func (o *Oracle) getHolder(member *simnet.Identity) *holder {
	if o.holders[member] == nil {
		o.holders[member] = &holder{
			takeoverTimes: map[uint64]time.Duration{}, devices: map[*simnet.Phone]uint64{}, commitTimes: map[uint64]time.Duration{},
			takeoverIDs: map[uint64]bool{}, takeoverCommitTimes: map[uint64]time.Duration{}, acknowledgmentTimes: map[uint64]time.Duration{},
		}
	}
	return o.holders[member]
}

func (h *holder) addRequest(now time.Duration, sender *simnet.Phone, registration *signaling.Registration) {
	h.devices[sender] = registration.Device
	if registration.Takeover {
		h.takeoverTimes[registration.Device], h.takeoverIDs[registration.RequestID] = now, true
	}
	if registration.Logout {
		h.logoutTime = now
	} else if registration.Device == h.device {
		h.hasLoggedOut = false
	}
}

func (h *holder) addLogout(p *simnet.Phone) {
	h.hasLoggedOut = h.hasLoggedOut || h.devices[p] == h.device
}

func (h *holder) addReply(now time.Duration, recipient *simnet.Phone, reply *signaling.RegistrationReply) {
	isCommit := reply.Status == signaling.StatusCommitted || reply.Status == signaling.StatusAcknowledged
	if device := h.devices[recipient]; isCommit && h.commitTimes[device] == 0 {
		h.commitTimes[device] = now
	}
	if device := h.devices[recipient]; reply.Status == signaling.StatusAcknowledged && h.acknowledgmentTimes[device] == 0 {
		h.acknowledgmentTimes[device] = now
	}
	if isCommit && recipient.Identity.LossTime == 0 && reply.Version > h.committedVersion {
		h.committedDevice, h.committedVersion = h.devices[recipient], reply.Version
	}
	if isCommit && h.takeoverIDs[reply.RequestID] {
		h.takeoverCommitTimes[h.devices[recipient]] = now
	}
}

// hasOutlastedLoss reports whether the group has lost all disks at lossTime, and must still know the holder. A takeover is acknowledged
// only once a spine has its tombstone.
func (h *holder) hasOutlastedLoss(lossTime time.Duration) bool {
	return h.device != 0 && lossTime != 0
}

// isSubstituteFor reports whether the holder has only logged in without takeover after the loss at lossTime, which erased the
// binding of device. It counts as the holder because device had received no acknowledgment by then.
func (h *holder) isSubstituteFor(device uint64, lossTime time.Duration) bool {
	return device == h.committedDevice && h.commitTimes[h.device] > lossTime && h.takeoverTimes[h.device] < lossTime && h.logoutTime == 0
}

// addAcknowledgment ignores a device that has restored its binding without a takeover or a logout. A device that has never
// held the identity restores nothing: an emptied group cannot tell its login from that of a new identity. It does not
// replace the holder either, unless that has logged out.
func (h *holder) addAcknowledgment(now time.Duration, p *simnet.Phone, version uint64) {
	device := h.devices[p]
	requestTime := max(h.logoutTime, h.takeoverTimes[device])
	isFirstLogin := h.commitTimes[device] > max(p.Identity.LossTime, h.startTime)
	// A takeover that has committed without a reply shows in the version of the device's next login.
	hasTakenOver := h.takeoverTimes[device] >= p.Identity.LossTime && (h.takeoverCommitTimes[device] >= p.Identity.LossTime || version > h.version)
	// A loss before the group's acknowledgment of a takeover may precede its tombstone. A version below the holder's has not restored it.
	hasLostTakeover := h.commitTimes[device] > h.startTime && h.acknowledgmentTimes[device] > p.Identity.LossTime && version < h.version
	switch {
	case device == h.device:
		h.version, h.substitutes = version, nil
	case (isFirstLogin || hasLostTakeover) && h.device != 0 && !h.hasLoggedOut && h.logoutTime < p.Identity.LossTime && !hasTakenOver:
		h.substitutes = append(h.substitutes, device)
		delete(h.takeoverTimes, device)
	case isFirstLogin && h.hasLoggedOut || !h.hasOutlastedLoss(p.Identity.LossTime) || requestTime > h.startTime-maxAcknowledgmentDelay,
		h.isSubstituteFor(device, p.Identity.LossTime):
		h.device, h.hasLoggedOut, h.startTime, h.version, h.substitutes = device, false, now, version, nil
	}
}

// checkRingingDevice permits a device whose takeover has reached the new history. If it has missed its displacement, it keeps
// its tenure, and so rings at the commit.
func (o *Oracle) checkRingingDevice(p *simnet.Phone) {
	h, lossTime := o.getHolder(p.Identity), p.Identity.LossTime
	if device := h.devices[p]; device != h.device && !slices.Contains(h.substitutes, device) && h.hasOutlastedLoss(lossTime) && h.takeoverTimes[device] <= max(lossTime, h.startTime) {
		o.network.AddViolation(RuleDisplacedRing, "%s rings after a loss of data, although another device has held its identity since %s", p, h.startTime)
	}
}
