package sim

import (
	"errors"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// suspendRetryInterval is how often a phone whose suspension is due checks whether it can suspend.
const suspendRetryInterval = 100 * time.Millisecond

// handset is the part of a device that models the life of its process.
type handset struct {
	// record is the saved state from which a wake continues. It was saved at recordTime.
	record     []byte
	recordTime clock.Time
	// lingerEnd is when the current idle period ends, or zero outside one.
	lingerEnd clock.Time
	// isAsleep is set while a powered device has no process.
	isAsleep bool
	// isWaking lasts from a wake to its acknowledgment.
	isWaking bool
}

func (d *device) isRunning() bool { return d.isPowered && !d.isAsleep }

func (w *worker) isInSetup() bool { return w.generators == nil }

// updateLinger starts or cancels the idle period of a phone that sleeps.
func (w *worker) updateLinger(device *device) {
	user := &w.users[device.user]
	switch {
	case !user.isSleeper:
	case device != w.devices[user.active] || device.isAsleep || !w.isRegistered(user) || user.isDialing || device.phone.GetCallCount() > 0,
		device.phone.IsWakeDeferred() && !device.phone.MayAbandonWake():
		device.lingerEnd = 0
	case device.lingerEnd == 0:
		device.lingerEnd = w.now
		if !w.isInSetup() {
			device.lingerEnd = w.now.Add(w.load.Handset.Linger)
		}
		w.addDeviceTimer(device.lingerEnd, timerEndLinger, device)
	}
}

func (w *worker) endLinger(due clock.Time, device *device) {
	switch {
	case due != device.lingerEnd:
	case !w.isInSetup() && w.collection.startTime == 0 && w.random.Float64() < w.load.Handset.Kill:
		w.disruptionTimes[w.users[device.user].identity].Store(int64(w.now))
		w.publishUpdate(w.users[device.user].identity, 0)
		w.endProcess(device, history.KindKilled)
	default:
		w.suspendPhone(device)
	}
}

// suspendPhone first lets the peers of ended calls confirm, as the SDK does.
func (w *worker) suspendPhone(device *device) {
	if device.lingerEnd == 0 || w.now < device.lingerEnd {
		return
	}
	if device.phone.AbandonWake(w.getSubscription(device)) {
		w.endProcess(device, history.KindWakeAbandoned)
		return
	}
	err := phone.ErrCallInProgress
	if device.phone.IsIdle() || w.now.Sub(device.lingerEnd) >= timing.SuspendCloseTimeout {
		err = device.phone.Suspend(w.now, w.getSubscription(device))
	}
	if errors.Is(err, phone.ErrCallInProgress) {
		w.addDeviceTimer(w.now.Add(suspendRetryInterval), timerRetrySuspend, device)
	} else {
		w.checkOperation("suspension", err)
	}
}

func (w *worker) saveRecord(device *device, event *phone.Event) {
	device.record, device.recordTime, device.savedVersion = event.Data, w.now, event.Version
}

func (w *worker) handleSuspended(device *device, event *phone.Event) {
	w.saveRecord(device, event)
	w.endProcess(device, history.KindSuspend)
	if w.isInSetup() {
		w.setup.awakeSleeperCount--
	}
}

// endProcess keeps the device's address, and closes its socket.
func (w *worker) endProcess(device *device, kind history.Kind) {
	w.recordDeviceEvent(device, history.Event{Kind: kind})
	w.setLoggingIn(device, false)
	device.isAsleep = true
	device.phone.PowerOff()
	w.network.CloseSockets(device.phone.GetIndex())
	w.setDepartureTime(device, w.now)
}

// wakePhone starts a process that has only what the SDK saves. wake is the Wake or WakeToCall of the device's phone.
func (w *worker) wakePhone(device *device, wake func(clock.Time, topology.GroupID, []byte, time.Duration) error) {
	w.recordDeviceEvent(device, history.Event{Kind: history.KindWake})
	w.startProcess(device.phone.GetIndex())
	w.setDepartureTime(device, 0)
	w.setLoggingIn(device, true)
	device.isWaking, device.requestTime = true, w.now
	region := w.getRegion(&w.users[device.user])
	if device.record != nil {
		w.checkOperation("wake", wake(w.now, region, device.record, w.now.Sub(device.recordTime)))
	} else {
		w.checkOperation("login", device.phone.Login(w.now, region, false))
	}
}

// handlePush is the application's reaction to a push message.
func (w *worker) handlePush(device *device) {
	device.lingerEnd = 0
	if device.isAsleep {
		w.wakePhone(device, device.phone.Wake)
		return
	}
	if device.phone.GetState() == phone.StateSuspending {
		w.setLoggingIn(device, true)
		device.isWaking, device.requestTime = true, w.now
	}
	device.phone.HandlePush(w.now)
}
