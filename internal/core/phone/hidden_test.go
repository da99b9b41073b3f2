package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// hiddenCall is a network in which the modified phone guesser has a call with hidden, whose identity it does not know.
type hiddenCall struct {
	*testing.T
	network                    *simnet.Network
	guesser, hidden, bystander *simnet.Phone
	// referral is nil if hidden is a withheld caller.
	referral []byte
	// guesserID and hiddenID name the call at each phone.
	guesserID, hiddenID phone.CallID
}

func newHiddenCall(t *testing.T, hasReferral bool) *hiddenCall {
	network := simnet.New(simnet.Config{})
	require.True(t, network.RunUntil(network.IsReady, time.Minute))
	h := &hiddenCall{T: t, network: network, guesser: network.AddPhone("guesser"), hidden: network.AddPhone("hidden")}
	h.bystander = network.AddPhoneInGroup("bystander", h.hidden.Identity.Group)
	hotline := network.AddPhone("hotline")
	for _, p := range network.Phones {
		p.MaxCalls = 4
		p.Login()
		require.True(t, network.RunUntil(p.IsRegistered, time.Minute))
		p.RunOnCore(func(core *phone.Phone, _ clock.Time) { core.SetReferrer(identity.Address{ID: hotline.Identity.ID}) })
	}
	if hasReferral {
		hotline.RunOnCore(func(core *phone.Phone, _ clock.Time) {
			var err error
			h.referral, err = core.CreateReferral(identity.Address{ID: h.hidden.Identity.ID}, phone.ReferralNote{})
			require.NoError(t, err)
		})
	}
	return h
}

// run lets the network react to action at p.
func (h *hiddenCall) run(p *simnet.Phone, action func(core *phone.Phone, now clock.Time)) {
	p.RunOnCore(action)
	h.network.Run(3 * time.Second)
}

func (h *hiddenCall) ring(caller, callee *simnet.Phone, attempt phone.Attempt) (callerID, calleeID phone.CallID) {
	ringCount := callee.CountEvents(phone.EventRing)
	h.run(caller, func(core *phone.Phone, now clock.Time) {
		var err error
		callerID, err = core.Call(now, attempt)
		require.NoError(h, err)
	})
	require.Equal(h, ringCount+1, callee.CountEvents(phone.EventRing))
	return callerID, findLastEvent(callee, phone.EventRing).Event.Call
}

func (h *hiddenCall) answer(callee *simnet.Phone, id phone.CallID) {
	h.run(callee, func(core *phone.Phone, now clock.Time) { require.NoError(h, core.Answer(now, id, nil)) })
	require.Equal(h, id, findLastEvent(callee, phone.EventCalleeConnected).Event.Call)
}

func (h *hiddenCall) connect() {
	if h.referral != nil {
		h.guesserID, h.hiddenID = h.ring(h.guesser, h.hidden, phone.Attempt{Referral: h.referral})
		h.answer(h.hidden, h.hiddenID)
	} else {
		h.hiddenID, h.guesserID = h.ring(h.hidden, h.guesser, phone.Attempt{Callee: h.guesser.Identity.ID, WithholdCallerID: true})
		h.answer(h.guesser, h.guesserID)
	}
}

// getKnownID returns the ID of the call's invite, as guesser knows it.
func (h *hiddenCall) getKnownID(core *phone.Phone) phone.CallID {
	if h.referral != nil {
		return core.GetReferralID(h.referral)
	}
	return h.guesserID
}

func findLastEvent(p *simnet.Phone, kind phone.EventKind) *simnet.Event {
	for _, event := range slices.Backward(p.Events) {
		if event.Kind == kind {
			return event
		}
	}
	return &simnet.Event{}
}

// reaction is the effect of one test of a guess.
type reaction struct {
	// Events are those of the candidate, and FrameCount is the number of its messages that have reached guesser's group.
	Events     []phone.EventKind
	FrameCount int
	// HasRecord is set if guesser has had a record in the call with observedID.
	HasRecord bool
}

func (h *hiddenCall) measureReaction(candidate *simnet.Phone, observedID phone.CallID, send func(core *phone.Phone, now clock.Time, guess phone.Target)) (r reaction) {
	eventCount, receiveTime := len(candidate.Events), clock.Time(0)
	frames := h.network.Copy(simnet.AtHop(simnet.LighthouseToLighthouse), simnet.OfClass(wire.ClassInCall), func(message *simnet.Message) bool {
		return message.Origin == candidate && message.To.Group == h.guesser.Identity.Group
	})
	defer frames.Remove()
	hasCall := observedID != phone.CallID{}
	h.run(h.guesser, func(core *phone.Phone, now clock.Time) {
		if hasCall {
			receiveTime = core.GetReceiveTime(observedID)
		}
		send(core, now, phone.Target{ID: candidate.Identity.ID})
	})
	h.guesser.RunOnCore(func(core *phone.Phone, _ clock.Time) {
		r.HasRecord = hasCall && core.GetReceiveTime(observedID) != receiveTime
	})
	for _, event := range candidate.Events[eventCount:] {
		r.Events = append(r.Events, event.Kind)
	}
	r.FrameCount = len(frames.Messages)
	return r
}

// requireSameReaction requires that send has the same effect for a right and a wrong guess, and returns that.
func (h *hiddenCall) requireSameReaction(send func(core *phone.Phone, now clock.Time, guess phone.Target)) reaction {
	expected := h.measureReaction(h.bystander, h.guesserID, send)
	require.Equal(h, expected, h.measureReaction(h.hidden, h.guesserID, send))
	return expected
}

func runForEachHiddenParty(t *testing.T, test func(h *hiddenCall)) {
	for name, hasReferral := range map[string]bool{"withheld caller": false, "operator": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHiddenCall(t, hasReferral)
			h.connect()
			test(h)
		})
	}
}

func (h *hiddenCall) sendQuery(core *phone.Phone, now clock.Time, guess phone.Target) {
	core.SendQuery(now, h.guesserID, &guess.ID)
}

func TestQueryConfirmsNoGuessOfAHiddenPeer(t *testing.T) {
	runForEachHiddenParty(t, func(h *hiddenCall) {
		require.Equal(h, reaction{FrameCount: 1}, h.requireSameReaction(h.sendQuery))
	})
}

func TestQueryConfirmsNoGuessWhileTheEndIsUndelivered(t *testing.T) {
	runForEachHiddenParty(t, func(h *hiddenCall) {
		loss := h.network.Drop(simnet.SentBy(h.hidden), simnet.AtHop(simnet.SpineToLighthouse), func(message *simnet.Message) bool {
			return message.Class != wire.ClassRegister
		})
		probeLoss := h.network.Drop(simnet.SentBy(h.guesser), simnet.AtHop(simnet.SpineToLighthouse), simnet.OfClass(wire.ClassInCall))
		h.hidden.RunOnCore(func(core *phone.Phone, now clock.Time) { require.NoError(h, core.Hangup(now, h.hiddenID)) })
		h.network.Run(timing.HangupTimeout + 5*time.Second)
		loss.Remove()
		require.Equal(h, reaction{FrameCount: 1}, h.measureReaction(h.hidden, h.guesserID, h.sendQuery))
		require.Zero(h, h.guesser.CountEvents(phone.EventCallEnd))
		probeLoss.Remove()
		h.run(h.guesser, func(core *phone.Phone, now clock.Time) { core.SendProbe(now, h.guesserID, h.guesserID) })
		require.Equal(h, phone.ReasonPeerHangup, findLastEvent(h.guesser, phone.EventCallEnd).Reason, "the call's own handle draws the end")
	})
}

func TestInviteWithTheIDOfAHiddenCallRingsAsAnotherCall(t *testing.T) {
	runForEachHiddenParty(t, func(h *hiddenCall) {
		r := h.requireSameReaction(func(core *phone.Phone, now clock.Time, guess phone.Target) {
			core.SendInvite(now, guess, guess, h.getKnownID(core))
		})
		require.Equal(h, []phone.EventKind{phone.EventRing}, r.Events)
		id := findLastEvent(h.hidden, phone.EventRing).Event.Call
		require.NotEqual(h, h.hiddenID, id)
		h.run(h.hidden, func(core *phone.Phone, now clock.Time) {
			core.AcknowledgeCall(now, id)
			require.NoError(h, core.Reject(now, id))
			require.Equal(h, 1, core.GetCallCount())
		})
		require.Zero(h, h.network.CountRecords(h.hidden.Identity))
	})
}

func TestEndRecordByIdentityEndsNoHiddenCall(t *testing.T) {
	runForEachHiddenParty(t, func(h *hiddenCall) {
		h.requireSameReaction(func(core *phone.Phone, now clock.Time, guess phone.Target) {
			core.SendFinalHangup(now, guess, h.guesserID)
		})
	})
}

func TestHandleOfOneCallReachesNoOtherCallOfAHiddenPeer(t *testing.T) {
	runForEachHiddenParty(t, func(h *hiddenCall) {
		namedID, calleeID := h.ring(h.guesser, h.hidden, phone.Attempt{Callee: h.hidden.Identity.ID})
		h.answer(h.hidden, calleeID)
		for _, id := range []phone.CallID{h.guesserID, namedID} {
			for _, handleCallID := range []phone.CallID{h.guesserID, namedID} {
				r := h.measureReaction(h.hidden, id, func(core *phone.Phone, now clock.Time, _ phone.Target) { core.SendProbe(now, id, handleCallID) })
				require.Equal(h, id == handleCallID, r.HasRecord)
				require.Equal(h, id == handleCallID, r.FrameCount > 0)
			}
		}
	})
}

func TestPartsOfAReferralConfirmNoGuessOfItsOperator(t *testing.T) {
	for name, send := range map[string]func(core *phone.Phone, now clock.Time, guess, referral phone.Target){
		"its box with an invite to the guess": func(core *phone.Phone, now clock.Time, guess, referral phone.Target) {
			core.SendInvite(now, referral, guess, phone.CallID(guess.ID[:]))
		},
		"its invite in a box for the guess": func(core *phone.Phone, now clock.Time, guess, referral phone.Target) {
			core.SendInvite(now, guess, referral, core.GetReferralID(referral.Referral))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHiddenCall(t, true)
			require.Zero(t, h.requireSameReaction(func(core *phone.Phone, now clock.Time, guess phone.Target) {
				send(core, now, guess, phone.Target{Referral: h.referral})
			}))
		})
	}
}

func TestEndRecordInTheBoxOfAReferralConfirmsNoGuess(t *testing.T) {
	h := newHiddenCall(t, true)
	h.connect()
	h.run(h.guesser, func(core *phone.Phone, now clock.Time) {
		core.SendFinalHangup(now, phone.Target{Referral: h.referral}, h.guesserID)
	})
	h.requireSameReaction(func(core *phone.Phone, now clock.Time, guess phone.Target) {
		core.SendInvite(now, guess, guess, signaling.GetEndRecordID(h.guesserID.GetPrefix()))
	})
}

func TestOnlyTheBoxOfAReferralCancelsItsRing(t *testing.T) {
	h := newHiddenCall(t, true)
	h.guesserID, h.hiddenID = h.ring(h.guesser, h.hidden, phone.Attempt{Referral: h.referral})
	h.run(h.guesser, func(core *phone.Phone, now clock.Time) {
		core.SendCancel(now, phone.Target{ID: h.hidden.Identity.ID}, h.referral)
	})
	require.Zero(t, h.hidden.CountEvents(phone.EventCallEnd))
	h.run(h.guesser, func(core *phone.Phone, now clock.Time) {
		core.SendCancel(now, phone.Target{Referral: h.referral}, h.referral)
	})
	require.Equal(t, phone.ReasonCancelled, findLastEvent(h.hidden, phone.EventCallEnd).Reason)
}

func TestQueryOfAHiddenPhoneReachesItsPeer(t *testing.T) {
	runForEachHiddenParty(t, func(h *hiddenCall) {
		var receiveTime clock.Time
		h.run(h.hidden, func(core *phone.Phone, now clock.Time) {
			receiveTime = core.GetReceiveTime(h.hiddenID)
			core.SendQuery(now, h.hiddenID, nil)
		})
		h.hidden.RunOnCore(func(core *phone.Phone, _ clock.Time) {
			require.Greater(h, core.GetReceiveTime(h.hiddenID), receiveTime)
		})
	})
}

func TestHiddenPhoneGetsTheEndRecordOfItsCall(t *testing.T) {
	runForEachHiddenParty(t, func(h *hiddenCall) {
		loss := h.network.Drop(simnet.To(h.hidden))
		h.run(h.guesser, func(core *phone.Phone, now clock.Time) { require.NoError(h, core.Hangup(now, h.guesserID)) })
		h.guesser.PowerOff()
		h.network.Run(timing.MaxFrameLifetime)
		loss.Remove()
		h.run(h.hidden, func(core *phone.Phone, now clock.Time) { core.SendProbe(now, h.hiddenID, h.hiddenID) })
		require.Equal(h, phone.ReasonPeerHangup, findLastEvent(h.hidden, phone.EventCallEnd).Reason)
	})
}
