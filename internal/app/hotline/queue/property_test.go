package queue

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/propertytest"
)

var (
	testConfig    = Config{MaxWaiting: 6, RingTimeout: 20 * time.Second}
	testOperators = []string{"first", "second", "third"}
	testStartTime = time.Unix(1_800_000_000, 0)
)

// modelCaller is the phone of a caller who has not left.
type modelCaller struct {
	address string
	session SessionID
	key     hotline.Key
	// referral is set until the caller has reported its result.
	referral *Effect
	isSilent bool
	// retryTime follows a failure of the network.
	retryTime time.Time
	// holdTime is until when the caller's absence after a restart must hold back those behind it.
	holdTime time.Time
}

// pairing is a request and an operator.
type pairing struct {
	key     hotline.Key
	address string
}

// model is the phones and the storage around a Queue. It checks each effect.
type model struct {
	*rapid.T
	*Queue
	now         time.Time
	stored      []Record
	callers     []*modelCaller
	lastSession SessionID
	reports     map[string]hotline.Report
	// referralTimes holds the time of each operator's referral that nothing has released.
	referralTimes map[string]time.Time
	lastSerials   map[string]uint64
	// declineTimes holds when an operator last declined a request, or was unreachable for it.
	declineTimes map[pairing]time.Time
	// rejectionTimes is declineTimes without the unreachable operators.
	rejectionTimes map[pairing]time.Time
	// memberDeclineTimes holds when an operator last declined a caller with an address, by both addresses.
	memberDeclineTimes map[[2]string]time.Time
	// owedCallbacks holds the members with an acknowledged request, and ringingCallbacks the effects without a result.
	owedCallbacks    map[string]bool
	callbackCounts   map[string]int
	ringingCallbacks []Effect
	// probedOperators holds the address of each probe without a result.
	probedOperators []string
	// laterRequests holds the members who have repeated their request since the start of their callback's ring.
	laterRequests map[string]bool
}

func drawElement[T any](m *model, elements []T, condition func(T) bool) T {
	candidates := slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !condition(element) })
	if len(candidates) == 0 {
		m.Skip("no candidate")
	}
	return candidates[rapid.IntRange(0, len(candidates)-1).Draw(m.T, "index")]
}

func (m *model) removeCaller(caller *modelCaller) {
	m.callers = slices.DeleteFunc(m.callers, func(other *modelCaller) bool { return other == caller })
}

func (m *model) checkEffects() {
	m.stored = append(m.stored, m.TakeChanges()...)
	for _, effect := range m.TakeEffects() {
		if effect.Kind == EffectProbe {
			require.NotContains(m, m.probedOperators, effect.Address, "an operator has one probe at a time")
			m.probedOperators = append(m.probedOperators, effect.Address)
			continue
		}
		if effect.Kind == EffectCallback {
			require.True(m, m.owedCallbacks[effect.Address], "a callback needs a request")
			m.ringingCallbacks, m.laterRequests[effect.Address] = append(m.ringingCallbacks, effect), false
			continue
		}
		index := slices.IndexFunc(m.callers, func(caller *modelCaller) bool { return caller.session == effect.Session })
		require.GreaterOrEqual(m, index, 0, "an effect needs a caller who has not left")
		switch caller := m.callers[index]; effect.Kind {
		case EffectVerdict:
			m.removeCaller(caller)
		case EffectReferral:
			caller.key = effect.Key
			m.checkReferral(caller, effect)
		default:
			require.True(m, caller.key == 0 || caller.key == effect.Key, "a caller keeps its key")
			caller.key = effect.Key
			require.Greater(m, effect.Position, m.countCallersBefore(caller.key))
		}
	}
	for address := range m.owedCallbacks {
		require.True(m, m.findCallback(address) != nil || m.callbackCounts[address] >= maxCallbackAttempts, "the callback of %s is lost", address)
	}
}

func (m *model) countCallersBefore(key hotline.Key) (count int) {
	for _, other := range m.callers {
		if other.session != 0 && other.key != 0 && other.key < key {
			count++
		}
	}
	return count
}

func (m *model) checkReferral(caller *modelCaller, effect Effect) {
	require.Nil(m, caller.referral, "a caller has one referral at a time")
	require.False(m, caller.isSilent)
	require.Equal(m, hotline.PresenceAvailable, m.reports[effect.Address].Presence)
	require.Greater(m, effect.Serial, m.lastSerials[effect.Address])
	require.GreaterOrEqual(m, m.now.Sub(m.referralTimes[effect.Address]), timing.ReferralConfirmationTimeout, "an operator has one caller at a time")
	require.GreaterOrEqual(m, m.now.Sub(m.rejectionTimes[pairing{caller.key, effect.Address}]), timing.OperatorDeclineMemory, "a rejected request avoids its operator")
	require.GreaterOrEqual(m, m.now.Sub(m.memberDeclineTimes[[2]string{caller.address, effect.Address}]), timing.OperatorDeclineMemory, "a rejected member avoids its operator")
	for _, other := range m.callers {
		isReady := other.session != 0 && other.referral == nil && !other.isSilent && !m.now.Before(other.retryTime) &&
			m.now.Sub(m.declineTimes[pairing{other.key, effect.Address}]) >= timing.OperatorDeclineMemory &&
			m.now.Sub(m.memberDeclineTimes[[2]string{other.address, effect.Address}]) >= timing.OperatorDeclineMemory
		require.False(m, other.key != 0 && other.key < caller.key && (isReady || m.now.Before(other.holdTime)), "an earlier caller is passed over")
	}
	caller.referral, m.referralTimes[effect.Address], m.lastSerials[effect.Address] = &effect, m.now, effect.Serial
}

func (m *model) join(caller *modelCaller) {
	m.lastSession++
	caller.session, caller.holdTime = m.lastSession, time.Time{}
	m.Join(m.now, caller.session, caller.address, caller.key)
}

func (m *model) addCaller(address string) {
	m.callers = append(m.callers, &modelCaller{address: address})
	m.join(m.callers[len(m.callers)-1])
}

func (m *model) sendReport(address string, edit func(*hotline.Report)) {
	report := m.reports[address]
	edit(&report)
	m.reports[address] = report
	require.Equal(m, hotline.VerdictAccepted, m.HandleReport(m.now, address, report))
}

func (m *model) connect(caller *modelCaller) {
	referral := caller.referral
	m.removeCaller(caller)
	m.Leave(m.now, caller.session, true)
	if referral.AnswerKey != referral.Key {
		delete(m.owedCallbacks, caller.address)
	}
	if referral.Serial == m.lastSerials[referral.Address] {
		delete(m.referralTimes, referral.Address)
	}
	m.sendReport(referral.Address, func(r *hotline.Report) {
		r.IsBusy, r.LastSerial, r.AnsweredKey = true, referral.Serial, referral.AnswerKey
	})
}

func (m *model) failReferral(caller *modelCaller, result hotline.Result) {
	referral := caller.referral
	if caller.referral = nil; referral.Serial == m.lastSerials[referral.Address] {
		delete(m.referralTimes, referral.Address)
	}
	if result >= hotline.ResultNetworkFailure {
		caller.retryTime = m.now.Add(timing.QueueRetryInterval)
	} else if result == hotline.ResultDeclined || result == hotline.ResultUnreachable {
		m.declineTimes[pairing{referral.Key, referral.Address}] = m.now
	}
	if result == hotline.ResultDeclined {
		m.rejectionTimes[pairing{referral.Key, referral.Address}] = m.now
	}
	if result == hotline.ResultDeclined && caller.address != "" {
		m.memberDeclineTimes[[2]string{caller.address, referral.Address}] = m.now
	}
	m.HandleResult(m.now, caller.session, referral.Serial, result)
}

func (m *model) advanceTime(duration time.Duration) {
	m.now = m.now.Add(duration)
	m.Advance(m.now)
}

// restart continues from the stored records, in the order in which another instance may have got them.
func (m *model) restart() {
	table := NewTable()
	for _, record := range rapid.Permutation(m.stored).Draw(m.T, "records") {
		table.Merge(record)
	}
	require.Equal(m, m.table.ListRecords(), table.ListRecords(), "the changes must describe the table")
	m.now = m.now.Add(time.Second)
	m.Queue, m.ringingCallbacks, m.referralTimes = New(m.now, testConfig, table, testOperators, m.counters, m.term+1, m.tenure+1), nil, map[string]time.Time{}
	m.stored, m.probedOperators = table.ListRecords(), nil
	clear(m.rejectionTimes) // The table holds no rejection.
	clear(m.memberDeclineTimes)
	for _, caller := range m.callers {
		*caller = modelCaller{address: caller.address, key: caller.key}
		if r := m.findRequest(caller.key); r != nil && !r.isCallback() {
			caller.holdTime = m.now.Add(timing.GetQueueRecoveryTimeout(1))
		}
	}
}

func (m *model) finishCallback(result CallbackResult) {
	effect := m.ringingCallbacks[0]
	m.ringingCallbacks = m.ringingCallbacks[1:]
	if r := m.findRequest(effect.Key); r != nil && r.session == 0 && result == CallbackDeclined && !m.laterRequests[effect.Address] {
		delete(m.owedCallbacks, effect.Address)
	}
	if result != CallbackNetworkFailure && !m.laterRequests[effect.Address] {
		m.callbackCounts[effect.Address]++
	}
	if m.HandleCallbackResult(m.now, effect, result); result == CallbackAccepted {
		m.checkEffects()
		m.addCaller(effect.Address)
	}
}

func (m *model) finishProbe(result ProbeResult) {
	address := m.probedOperators[0]
	m.probedOperators = m.probedOperators[1:]
	m.HandleProbeResult(m.now, address, result)
}

func isPresent(caller *modelCaller) bool   { return caller.session != 0 }
func hasReferral(caller *modelCaller) bool { return caller.referral != nil }

func (m *model) listActions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"": func(*rapid.T) { m.checkEffects() },
		"join": func(t *rapid.T) {
			m.addCaller(rapid.SampledFrom([]string{"", fmt.Sprint("member ", m.lastSession)}).Draw(t, "address"))
		},
		"rejoin": func(*rapid.T) {
			caller := drawElement(m, m.callers, func(caller *modelCaller) bool { return !isPresent(caller) })
			if m.findRequest(caller.key) == nil {
				caller.key = 0 // Its ticket is spent.
			}
			m.join(caller)
		},
		"hang up": func(*rapid.T) {
			caller := drawElement(m, m.callers, isPresent)
			m.removeCaller(caller)
			m.Leave(m.now, caller.session, true)
		},
		"redial": func(*rapid.T) {
			caller := drawElement(m, m.callers, isPresent)
			m.removeCaller(caller)
			m.Leave(m.now, caller.session, true)
			m.checkEffects()
			m.addCaller(caller.address)
		},
		"fall silent": func(*rapid.T) {
			caller := drawElement(m, m.callers, isPresent)
			caller.isSilent = !caller.isSilent
			m.SetSilent(m.now, caller.session, caller.isSilent)
		},
		"dial": func(*rapid.T) {
			caller := drawElement(m, m.callers, hasReferral)
			m.HandleDialing(m.now, caller.session, caller.referral.Serial)
		},
		"fail": func(t *rapid.T) {
			m.failReferral(drawElement(m, m.callers, hasReferral), hotline.Result(rapid.IntRange(0, 5).Draw(t, "result")))
		},
		"reject":  func(*rapid.T) { m.failReferral(drawElement(m, m.callers, hasReferral), hotline.ResultDeclined) },
		"connect": func(*rapid.T) { m.connect(drawElement(m, m.callers, hasReferral)) },
		"report": func(t *rapid.T) {
			m.sendReport(rapid.SampledFrom(testOperators).Draw(t, "operator"), func(r *hotline.Report) {
				r.Presence, r.IsBusy = rapid.SampledFrom([]hotline.Presence{1, 1, 1, 2, 0}).Draw(t, "presence"), false
			})
		},
		"request a callback": func(*rapid.T) {
			caller := drawElement(m, m.callers, func(caller *modelCaller) bool { return isPresent(caller) && caller.address != "" })
			m.owedCallbacks[caller.address], m.callbackCounts[caller.address], m.laterRequests[caller.address] = true, 0, true
			_, verdict := m.RequestCallback(m.now, caller.address, caller.key)
			require.Equal(m, hotline.VerdictAccepted, verdict)
			m.checkEffects()
			m.removeCaller(caller)
			m.Leave(m.now, caller.session, true)
		},
		"end a callback's ring": func(t *rapid.T) {
			if len(m.ringingCallbacks) == 0 {
				t.Skip("none rings")
			}
			m.finishCallback(CallbackResult(rapid.IntRange(0, 3).Draw(t, "result")))
		},
		"end a probe": func(t *rapid.T) {
			if len(m.probedOperators) == 0 {
				t.Skip("no probe is pending")
			}
			m.finishProbe(ProbeResult(rapid.IntRange(0, int(ProbeOwnGroupDown)).Draw(t, "result")))
		},
		"wait": func(t *rapid.T) {
			m.advanceTime(rapid.SampledFrom([]time.Duration{timing.HotlineTick, 3 * time.Second, 30 * time.Second, 4 * time.Minute}).Draw(t, "duration"))
		},
		"wait for the expiry of a rejection": func(*rapid.T) { m.advanceTime(timing.OperatorDeclineMemory) },
		"restart":                            func(*rapid.T) { m.restart() },
	}
}

// drain makes every phone cooperate, and requires that the queue then serves all.
func (m *model) drain() {
	for _, caller := range slices.Clone(m.callers) {
		if caller.isSilent = false; isPresent(caller) {
			m.SetSilent(m.now, caller.session, false)
		} else if m.findRequest(caller.key) == nil {
			m.removeCaller(caller)
		} else {
			m.join(caller)
		}
		m.checkEffects()
	}
	for range 1000 {
		if len(m.requests) == 0 {
			break
		}
		for _, address := range testOperators {
			m.sendReport(address, func(r *hotline.Report) { r.Presence, r.IsBusy = hotline.PresenceAvailable, false })
			m.checkEffects()
		}
		for ; len(m.probedOperators) > 0; m.checkEffects() {
			m.finishProbe(ProbeDelivered)
		}
		for ; len(m.ringingCallbacks) > 0; m.checkEffects() {
			m.finishCallback(CallbackAccepted)
		}
		for ; slices.ContainsFunc(m.callers, hasReferral); m.checkEffects() {
			m.connect(m.callers[slices.IndexFunc(m.callers, hasReferral)])
		}
		m.advanceTime(time.Minute)
		m.checkEffects()
	}
	require.Empty(m, m.callers)
	require.Empty(m, m.requests)
	require.Empty(m, m.sessions)
}

func TestQueueKeepsItsInvariantsAndServesEveryRequest(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		m := &model{
			T: t, Queue: New(testStartTime, testConfig, NewTable(), testOperators, new(Counters), 1, 1), now: testStartTime,
			reports: map[string]hotline.Report{}, referralTimes: map[string]time.Time{}, lastSerials: map[string]uint64{},
			owedCallbacks: map[string]bool{}, callbackCounts: map[string]int{}, laterRequests: map[string]bool{}, declineTimes: map[pairing]time.Time{},
			rejectionTimes: map[pairing]time.Time{}, memberDeclineTimes: map[[2]string]time.Time{},
		}
		m.sendReport(testOperators[0], func(r *hotline.Report) { r.Presence = hotline.PresenceAvailable })
		for range 3 {
			t.Repeat(m.listActions())
		}
		m.drain()
	})
}
