package sipgateway

import (
	"reflect"
	"sync"
	"time"

	"github.com/vanterra/mist/client"
)

// callTable holds each call until both of its sides have ended.
type callTable struct {
	capacity int
	// dialogsChanged holds an element while listStoredCalls has a result that is not saved.
	dialogsChanged chan struct{}

	mutex sync.Mutex
	// bridges is indexed by the gateway's tag.
	bridges map[string]*bridge
	// changed is closed and replaced when waitAndAdd may have a new result.
	changed chan struct{}
}

func newCallTable(capacity int) *callTable {
	return &callTable{capacity: capacity, dialogsChanged: make(chan struct{}, 1), bridges: map[string]*bridge{}, changed: make(chan struct{})}
}

// tryAdd returns a nil channel if it has added b. isBusy reports a table full of confirmed calls.
func (c *callTable) tryAdd(b *bridge) (changed <-chan struct{}, isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.bridges) < c.capacity {
		c.bridges[b.tag] = b
		return nil, false
	}
	for _, other := range c.bridges {
		if other.confirmedCall == nil || isClosed(other.confirmedCall.Done()) {
			return c.changed, false
		}
	}
	return c.changed, true
}

// waitAndAdd adds b, unless done is closed first or the user is busy after minWait. A call that is ending,
// or whose softphone may be gone, does not make the user busy: waitAndAdd awaits its result.
func (c *callTable) waitAndAdd(b *bridge, minWait time.Duration, done <-chan struct{}) bool {
	var minWaitElapsed <-chan time.Time
	if minWait > 0 {
		minWaitElapsed = time.After(minWait)
	}
	for {
		changed, isBusy := c.tryAdd(b)
		if changed == nil || isBusy && minWaitElapsed == nil {
			return !isBusy
		}
		select {
		case <-changed:
		case <-minWaitElapsed:
			minWaitElapsed = nil
		case <-done:
			return false
		}
	}
}

func (c *callTable) removeBridge(b *bridge) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.bridges, b.tag)
	c.replaceStoredCall(b, storedCall{})
	c.notifyWaiters()
}

// setConfirmed records whether the softphone is known to take part in the call of b.
func (c *callTable) setConfirmed(b *bridge, isConfirmed bool) {
	var call *client.Call
	if isConfirmed {
		call = b.call
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b.confirmedCall != call {
		b.confirmedCall = call
		c.notifyWaiters()
	}
}

// setStoredCall records what the next process must end if this one is killed.
func (c *callTable) setStoredCall(b *bridge, stored storedCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceStoredCall(b, stored)
}

func (c *callTable) replaceStoredCall(b *bridge, stored storedCall) {
	if !reflect.DeepEqual(b.storedCall, stored) {
		b.storedCall = stored
		trySend(c.dialogsChanged, struct{}{})
	}
}

// listStoredCalls merges the records of all calls.
func (c *callTable) listStoredCalls() (merged storedCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, b := range c.bridges {
		merged.Dialogs = append(merged.Dialogs, b.storedCall.Dialogs...)
		merged.Invites = append(merged.Invites, b.storedCall.Invites...)
	}
	return merged
}

func (c *callTable) notifyWaiters() {
	close(c.changed)
	c.changed = make(chan struct{})
}

func (c *callTable) isFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.bridges) == c.capacity
}

// queueRequest passes t to the call that has tag, or refuses it.
func (c *callTable) queueRequest(tag string, t serverTransaction) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b := c.bridges[tag]; b == nil {
		t.respondStatelessly(statusNoSuchCall)
	} else if !trySend(b.requests, t) {
		t.respondStatelessly(statusInternalError, newRetryAfterHeader())
	}
}

func (c *callTable) reportChange(change softphoneChange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, b := range c.bridges {
		trySend(b.changes, change)
	}
}

func trySend[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
