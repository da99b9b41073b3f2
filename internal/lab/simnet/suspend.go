package simnet

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// SavedRecord is a phone's record on its device's storage.
type SavedRecord struct {
	data    []byte
	version uint64
	time    time.Duration
	// incarnation is the history's name for the phone, which a wake continues. It is zero unless the record
	// completed a suspension.
	incarnation uint64
}

// Sleep is the part of a Phone that outlives its process.
type Sleep struct {
	// Record is the latest that the phone has saved. Safety must not depend on that, so a test may lose it
	// or restore an earlier one.
	Record *SavedRecord
	// PushDelay is the time from a gateway's request to the arrival of its message.
	PushDelay time.Duration
	// DuplicatePushDelay, if set, is the further time after which the push service delivers each message again.
	DuplicatePushDelay time.Duration
	// IgnoresPush discards the messages that arrive.
	IgnoresPush bool
	// PushLossCount is the number of next messages that the push service accepts and does not deliver.
	PushLossCount int
	// PushCount is the number of messages that the push service has accepted for the phone.
	PushCount int
	// SubscriptionIndex names the only subscription of the phone that the push service knows.
	SubscriptionIndex int
}

// getSubscription returns one with an endpoint of the greatest length.
func (p *Phone) getSubscription() push.Subscription {
	endpoint := fmt.Sprintf("%s/%s/%d/", pushService, p.Name, p.SubscriptionIndex)
	return push.Subscription{
		Endpoint: endpoint + strings.Repeat("x", push.MaxEndpointSize-len(endpoint)), PublicKey: [65]byte(pushKeys.VAPID.PublicKey().Bytes()),
	}
}

// SetSubscription passes the phone's subscription to its core.
func (p *Phone) SetSubscription() error {
	return p.runAction("set the subscription", func(now clock.Time) error { return p.core.SetSubscription(now, p.getSubscription()) })
}

// IsSubscriptionPending reports whether the lighthouses have yet to commit SetSubscription.
func (p *Phone) IsSubscriptionPending() bool { return p.core.IsSubscriptionPending() }

// StartSuspension starts a suspension, at the end of which the process exits.
func (p *Phone) StartSuspension() error {
	return p.runAction("suspend", func(now clock.Time) error { return p.core.Suspend(now, p.getSubscription()) })
}

// StopAwaitingReceipts calls phone.Phone.StopAwaitingReceipts.
func (p *Phone) StopAwaitingReceipts() error {
	return p.runAction("stop awaiting receipts", func(now clock.Time) error {
		p.core.StopAwaitingReceipts(now)
		return nil
	})
}

// IsSuspended reports whether the phone has the record of a suspension and no process.
func (p *Phone) IsSuspended() bool {
	return p.Record != nil && p.Record.incarnation != 0 && !p.IsPowered()
}

func (p *Phone) saveRecord(event *Event) {
	p.Record = &SavedRecord{data: event.Data, version: event.Version, time: event.Time}
	if event.Kind == phone.EventSuspended {
		p.Record.incarnation, p.SavedVersion = p.incarnation, event.Version
	}
}

func (p *Phone) exitSuspended() {
	p.savedEnds = p.core.EncodeEnds()
	p.record(history.Event{Kind: history.KindPowerOff})
	p.core = nil
	p.stopProcess()
}

func (p *Phone) acceptPush() {
	p.PushCount++
	if consumeFault(&p.PushLossCount) {
		p.network.Logf(p, "push lost")
		return
	}
	p.recordPush()
	p.network.Schedule(p.PushDelay, p.deliverPush)
	if p.DuplicatePushDelay != 0 {
		p.network.Schedule(p.PushDelay+p.DuplicatePushDelay, p.deliverPush)
	}
}

func (p *Phone) deliverPush() {
	switch {
	case p.IgnoresPush || p.IsPaused():
	case p.application != nil:
		p.application.Resume()
	case p.IsPowered():
		p.mustAct("handle a push", func(now clock.Time) error { p.core.HandlePush(now); return nil })
	default:
		p.Wake()
	}
}

// Wake starts a new process, with an unrelated clock, from the Record. Without one it is Reboot.
func (p *Phone) Wake() { p.wakeWith((*phone.Phone).Wake) }

// WakeToCall is Wake for a Call that follows in the same instant.
func (p *Phone) WakeToCall() { p.wakeWith((*phone.Phone).WakeToCall) }

func (p *Phone) wakeWith(wake func(*phone.Phone, clock.Time, topology.GroupID, []byte, time.Duration) error) {
	p.updateLocation()
	saved := p.Record
	if saved == nil {
		p.Reboot()
		return
	}
	p.PowerOff()
	p.powerOn()
	p.incarnation, p.hasLoggedIn, p.isAwaitingAck = cmp.Or(saved.incarnation, p.incarnation), true, true
	p.record(history.Event{Kind: history.KindLogin, Device: p.device})
	p.mustAct(fmt.Sprintf("wake from version %d in region %d", saved.version, p.Region), func(now clock.Time) error {
		return wake(p.core, now, p.Region, saved.data, p.network.now-saved.time)
	})
}

// findSuspendedHolder returns the phone whose suspension is that of the current binding, or nil.
func (n *Network) findSuspendedHolder(member *Identity) *Phone {
	if leader := n.GetLeader(member.Group); leader != nil {
		binding, _ := leader.GetReplica().Lookup(&member.ID)
		for _, p := range member.Phones {
			if p.IsSuspended() && p.Record.version == binding.Version {
				return p
			}
		}
	}
	return nil
}
