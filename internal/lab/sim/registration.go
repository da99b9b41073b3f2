package sim

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
)

const (
	// setupQueueingDelay is the queueing delay that the initial registration aims for. It keeps the
	// routers' batches full.
	setupQueueingDelay = 100 * time.Millisecond
	// maxSetupWait is the age of a pending first login at which a worker starts no other. The pacer's window
	// suits the mean latency of all lighthouse groups and regions, and most of it collects at the slowest.
	maxSetupWait = 10 * time.Second
)

// setupState is the progress of a worker's initial registration.
type setupState struct {
	pacer                         pacer
	startedCount, registeredCount int
	// oldestPendingIndex is the lowest index of a user whose first login may be pending.
	oldestPendingIndex int
	// awakeSleeperCount counts the registered phones that have yet to suspend.
	awakeSleeperCount int
}

// continueSetup starts first logins, and reports whether it could start more at once.
func (w *worker) continueSetup() bool {
	for range startBatchSize {
		if w.setup.startedCount == len(w.users) || !w.setup.pacer.admit(w.setup.startedCount-w.setup.registeredCount) ||
			w.getLongestSetupWait() > maxSetupWait {
			return false
		}
		index := uint32(w.setup.startedCount)
		w.setup.startedCount++
		w.bootDevice(index)
		w.logIn(w.devices[index])
	}
	return true
}

// getLongestSetupWait returns the age of the oldest pending first login, or zero.
func (w *worker) getLongestSetupWait() time.Duration {
	for ; w.setup.oldestPendingIndex < w.setup.startedCount; w.setup.oldestPendingIndex++ {
		if device := w.devices[w.setup.oldestPendingIndex]; device.isLoggingIn {
			return w.now.Sub(device.requestTime)
		}
	}
	return 0
}

func (w *worker) handleEvent(device *device, event *phone.Event) {
	user := &w.users[device.user]
	switch event.Kind {
	case phone.EventRegistered:
		w.handleRegistered(device, event.Version)
	case phone.EventSuperseded, phone.EventDenied:
		w.handleDisplacement(device, event.Kind)
	case phone.EventSuspended:
		w.handleSuspended(device, event)
	case phone.EventRecord:
		w.saveRecord(device, event)
	case phone.EventCallReport:
		w.handleReport(device, event)
	case phone.EventDroppedReports:
		w.handleDroppedReports(device, event.Count)
	case phone.EventResumed, phone.EventCommitted:
	case phone.EventSubscriptionGone:
		w.addViolation("the subscription of identity %d was reported as gone", user.identity)
	case phone.EventUnreachable:
		if !w.hasRegion(w.initialDirectory.Regions[user.country].ID) {
			w.roam(device.user, false)
		}
	case phone.EventDirectoryFetched, phone.EventDirectoryKey:
		w.updateDirectory(event)
	default:
		w.handleCallEvent(device, event)
	}
}

func (w *worker) handleDisplacement(device *device, kind phone.EventKind) {
	user, wasWaking := &w.users[device.user], device.isWaking
	w.setLoggingIn(device, false)
	switch {
	case kind == phone.EventSuperseded && device != w.devices[user.active]:
		if wasWaking { // The application exits, because this wake will get no acknowledgment.
			w.powerOff(device)
		}
	default:
		w.addViolation("the active device of identity %d was told %q", user.identity, kind)
	}
}

func (w *worker) handleRegistered(device *device, version uint64) {
	event := history.Event{Kind: history.KindRegisterAck, Version: version}
	latency := w.now.Sub(device.requestTime)
	if !device.isLoggingIn && device.requestTime != 0 {
		event.Delay = latency
	}
	w.recordDeviceEvent(device, event)
	if device.isLoggingIn && !device.isWaking && w.users[device.user].isSleeper {
		// An application does this after each login. It has an effect only if the lighthouses lack the token.
		w.checkOperation("subscription", device.phone.SetSubscription(w.now, w.getSubscription(device)))
	}
	isFirst := device.isLoggingIn && w.setup.registeredCount < len(w.users)
	w.setLoggingIn(device, false)
	device.isTakingOver, device.requestTime, device.savedVersion = false, 0, version
	if isFirst {
		w.setup.registeredCount++
		w.setup.pacer.observeCompletion(w.now, latency)
		if w.population.IsOffline(w.users[device.user].identity) {
			w.powerOff(device)
		} else if w.users[device.user].isSleeper {
			w.setup.awakeSleeperCount++
		}
	}
}

// updateDirectory gives all phones of the worker the directory or the key that one of them has fetched. Each
// reacts at its next timer, as if it had learned of the update from its own keepalive.
func (w *worker) updateDirectory(event *phone.Event) {
	if event.Kind == phone.EventDirectoryFetched && event.Version <= w.directory.Version || event.Kind == phone.EventDirectoryKey && !w.directory.NeedsKey {
		return
	}
	cache, err := event.UpdateDirectory(w.now, w.cache, w.directory)
	if err != nil {
		w.addViolation("a portal served an invalid directory: %v", err)
		return
	}
	w.cache, w.directory = cache, cache.Directory
	w.host.SetDirectory(w.directory)
}
