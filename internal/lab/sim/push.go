package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/pushservice"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// noticeLifetime covers an attempt, and a push that is delivered after its end.
const noticeLifetime = 2 * timing.MaxAttempt

// attemptNotice tells a callee's worker that an attempt has been placed or has ended. Neither a push nor a call
// report carries the history's name for an attempt. The simulated phones never see a notice.
type attemptNotice struct {
	ID             phone.CallID
	Call           uint64
	Caller, Callee history.Identity
	HasEnded       bool
}

// incomingAttempt is what a callee's worker knows about an attempt.
type incomingAttempt struct {
	attemptNotice
	// hasPush is set once the push service has accepted a message for the attempt.
	hasPush bool
}

// connectPushServices calls fail if a connection ends early. The caller calls closePushAgents.
func (c *controller) connectPushServices(ctx context.Context, fail func(error)) error {
	if c.load.Handset.Sleep == 0 {
		return nil
	}
	credentials, err := pushservice.ReadCredentials(c.options.Manifest.GetPushCredentialsPath())
	if err != nil {
		return err
	}
	c.homePushAgents = map[topology.Home][]*pushservice.Agent{}
	for index, address := range c.options.Manifest.ListPushServiceAddresses() {
		agent, err := pushservice.Connect(ctx, pushservice.AgentConfig{
			Address: address, TLS: credentials, Channel: c.getChannel(c.shardIndex), HandleFailure: fail,
			HandleMessage: func(message pushservice.Message) {
				if err := c.dispatchMessage(message); err != nil {
					fail(fmt.Errorf("message from the push service %s: %w", address, err))
				}
			},
		})
		if err != nil {
			return err
		}
		c.pushAgents = append(c.pushAgents, agent)
		for _, home := range c.initialDirectory.ListHomes() {
			if home.Name == cmp.Or(c.options.Manifest.PushGateways[index].HomeName, topology.GlobalHomeName) {
				c.homePushAgents[home.ID] = append(c.homePushAgents[home.ID], agent)
			}
		}
	}
	return nil
}

func (w *world) closePushAgents() {
	for _, agent := range w.pushAgents {
		agent.Close()
	}
}

func (w *world) getChannel(shardIndex int) string {
	return w.secrets.PushMarker + "-" + strconv.Itoa(shardIndex)
}

// getSubscription names the device by its index and its worker's.
func (w *worker) getSubscription(device *device) push.Subscription {
	number := uint64(device.phone.GetIndex())*maxWorkers + uint64(w.index)
	return push.Subscription{
		Endpoint:  w.getPushAgent(w.users[device.user].identity).FormatEndpoint(strconv.FormatUint(number, 10)),
		PublicKey: [65]byte(w.secrets.PushKey.PublicKey().Bytes()), AuthSecret: w.secrets.PushAuthSecret,
	}
}

func (w *world) getPushAgent(identity history.Identity) *pushservice.Agent {
	agents := w.homePushAgents[w.getHome(identity)]
	return agents[int(identity)%len(agents)]
}

// dispatchMessage passes a message to its worker. The push service's delay counts from now.
func (w *world) dispatchMessage(message pushservice.Message) error {
	if message.Subscription == "" {
		var notice attemptNotice
		_, err := binary.Decode(message.Body, binary.BigEndian, &notice)
		if err != nil {
			return err
		}
		if !notice.HasEnded {
			w.attempts.add(notice)
		}
		w.dispatchNotice(notice)
		return nil
	}
	number, err := strconv.ParseUint(message.Subscription, 10, 40)
	if err != nil || int(number%maxWorkers) >= len(w.workers) {
		return fmt.Errorf("subscription %q does not exist", message.Subscription)
	}
	owner, acceptTime := w.workers[number%maxWorkers], clock.Now()
	owner.inbox.addTask(func() { owner.delayPush(acceptTime, uint32(number/maxWorkers), message.Body) })
	return nil
}

func (w *worker) delayPush(acceptTime clock.Time, deviceIndex uint32, body []byte) {
	if _, isValid := pushservice.DecryptMessage(body, w.secrets.PushKey, w.secrets.PushAuthSecret[:]); !isValid || int(deviceIndex) >= len(w.devices) {
		w.addViolation("a push message does not decrypt, or names no device")
		return
	}
	delay := w.load.Handset.PushDelay + population.DrawExponential(w.random, w.load.Handset.PushJitter)
	w.pushCount++
	w.delayedPushes[w.pushCount] = delayedPush{delay, w.attributePush(w.devices[deviceIndex].user)}
	*w.timers.Add(acceptTime.Add(delay)) = timer{kind: timerDeliverPush, key: callKey{device: deviceIndex}, target: w.pushCount}
}

// delayedPush is a message that the push service has accepted for calls.
type delayedPush struct {
	delay time.Duration
	calls []uint64
}

// attributePush returns the attempts for which a message has been accepted. Of those that await their ring, that is
// the oldest one without a push, or else all of them.
func (w *worker) attributePush(userIndex uint32) (calls []uint64) {
	for index := range w.notices[userIndex] {
		switch attempt := &w.notices[userIndex][index]; {
		case attempt.HasEnded:
		case !attempt.hasPush:
			attempt.hasPush = true
			return []uint64{attempt.Call}
		default:
			calls = append(calls, attempt.Call)
		}
	}
	return calls
}

// deliverPush loses the share handset.push_loss before the roll call. A push that arrives also lists the attempts that await their ring without a push of their own.
func (w *worker) deliverPush(device *device, number uint32) {
	delivered := w.delayedPushes[number]
	delete(w.delayedPushes, number)
	user := &w.users[device.user]
	recordPush := func(kind history.Kind) {
		w.recordEvent(history.Event{Kind: kind, Identity: user.identity, Calls: w.recorder.symbols.AddCalls(delivered.calls), Delay: delivered.delay})
	}
	// The roll call tests the bindings, which the loss of all pushes of an attempt would hide. The push service is
	// where the home is.
	if w.rollCall.startTime == 0 && w.random.Float64() < w.load.Handset.PushLoss || w.borders.isCutBetween(w.getHomeRegion(user.identity), toRegion(user.country)) {
		recordPush(history.KindPushLost)
		return
	}
	for _, attempt := range w.notices[device.user] {
		if !attempt.HasEnded && !attempt.hasPush {
			delivered.calls = append(delivered.calls, attempt.Call)
		}
	}
	recordPush(history.KindPush)
	if device.isPowered {
		w.handlePush(device)
	}
}

// announceAttempt does nothing in a workload without sleeping phones.
func (w *worker) announceAttempt(notice attemptNotice) {
	switch location := w.locations[notice.Callee]; {
	case w.pushAgents == nil:
	case location.isLocal:
		w.dispatchNotice(notice)
	default:
		data, _ := binary.Append(nil, binary.BigEndian, &notice) // Its size is fixed.
		w.getPushAgent(notice.Callee).SendData(w.getChannel(int(location.shard)), data)
	}
}

func (w *world) dispatchNotice(notice attemptNotice) {
	location := w.locations[notice.Callee]
	owner := w.workers[location.worker]
	owner.inbox.addTask(func() {
		if notice.HasEnded {
			owner.endNotice(location.user, notice.ID)
			return
		}
		owner.unsettledAttempts[notice.ID] = location.user
		owner.notices[location.user] = append(owner.notices[location.user], incomingAttempt{attemptNotice: notice})
		*owner.timers.Add(owner.now.Add(noticeLifetime)) = timer{kind: timerExpireNotice, key: callKey{device: location.user}}
	})
}

// findNotice returns nil if the attempt has not been announced.
func (w *worker) findNotice(userIndex uint32, id phone.CallID) *incomingAttempt {
	notices := w.notices[userIndex]
	if index := slices.IndexFunc(notices, func(notice incomingAttempt) bool { return notice.ID == id }); index >= 0 {
		return &notices[index]
	}
	return nil
}

// endNotice keeps later pushes from listing an attempt.
func (w *worker) endNotice(userIndex uint32, id phone.CallID) {
	if notice := w.findNotice(userIndex, id); notice != nil {
		notice.HasEnded = true
	}
}

func (w *worker) expireOldestNotice(userIndex uint32) {
	w.notices[userIndex] = w.notices[userIndex][1:]
	if len(w.notices[userIndex]) == 0 {
		delete(w.notices, userIndex)
	}
}

// killPushGateways kills random gateways, through the push services beside them. Only the first shard does.
func (f *fault) killPushGateways(ctx context.Context) error {
	indexes := f.random.Perm(len(f.pushAgents))[:f.event.Count]
	f.names = nil
	for _, index := range indexes {
		f.names = append(f.names, f.options.Manifest.PushGateways[index].Name)
	}
	applyToGateways := func(action func(*pushservice.Agent, context.Context) error) (err error) {
		for _, index := range indexes {
			err = errors.Join(err, action(f.pushAgents[index], context.WithoutCancel(ctx)))
		}
		return err
	}
	f.recoverRouters = func() error { return applyToGateways((*pushservice.Agent).RestartGateway) }
	f.recordFault(f.event.Action)
	return applyToGateways((*pushservice.Agent).KillGateway)
}
