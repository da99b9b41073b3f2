package sim

import (
	"context"
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// collection is the progress of a worker's part of the last step of a run with sleeping phones. Every callee of an
// attempt that has neither rung nor been reported starts its application, so that the history shows whether its
// record was lost or was only waiting.
type collection struct {
	// userIndexes holds those callees. The first startedCount have started their applications.
	userIndexes  []uint32
	startedCount int
	// startTime is zero before the step.
	startTime clock.Time
}

func (c *controller) collectReports(ctx context.Context) error {
	c.runOnWorkers(func(w *worker) {
		w.collection = collection{userIndexes: slices.Compact(slices.Sorted(maps.Values(w.unsettledAttempts))), startTime: w.now}
	})
	remaining, err := c.waitUntilZero(ctx, "phones to fetch their reports", stallTimeout, (*worker).countFetchingPhones)
	if err == nil && remaining > 0 {
		c.runOnWorkers(func(w *worker) {
			for _, userIndex := range w.collection.userIndexes {
				if user := &w.users[userIndex]; w.isFetching(user) {
					core := &w.devices[user.active].phone
					w.addViolation("identity %d has not fetched its reports after the roll call (sleeps: %t, state: %v, inbox synchronized: %t)",
						user.identity, user.isSleeper, core.GetState(), core.IsInboxSynchronized())
				}
			}
		})
	}
	return err
}

// continueCollection starts applications, and reports whether it could start more at once.
func (w *worker) continueCollection() bool {
	c := &w.collection
	for range startBatchSize {
		if c.startedCount == len(c.userIndexes) || !w.rollCall.wakePacer.mayStart(w.now) {
			return false
		}
		deviceIndex := w.users[c.userIndexes[c.startedCount]].active
		c.startedCount++
		w.rollCall.wakePacer.recordStart(w.now)
		w.now = clock.Now()
		if device := w.devices[deviceIndex]; device.isPowered {
			if device.isRunning() && device.phone.GetCallCount() == 0 {
				// This resumes the inbox requests that a phone has given up during an outage, as the SDK's Close does.
				device.phone.EndCalls(w.now, phone.ReasonHangup)
			}
			device.requestTime = w.now
			w.handlePush(device)
			w.processDeviceEvents(device)
		} else {
			w.bootDevice(deviceIndex)
			w.logIn(device)
		}
	}
	return true
}

func (w *worker) countFetchingPhones() int {
	count := len(w.collection.userIndexes) - w.collection.startedCount
	for _, userIndex := range w.collection.userIndexes[:w.collection.startedCount] {
		count += boolToInt(w.isFetching(&w.users[userIndex]))
	}
	return count
}

// isFetching lasts until the suspension of a phone that sleeps, which shows the checker that its fetch is complete.
func (w *worker) isFetching(user *user) bool {
	device := w.devices[user.active]
	return device.isRunning() && (user.isSleeper || device.requestTime != 0 || !device.phone.IsInboxSynchronized())
}
