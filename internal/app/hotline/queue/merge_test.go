package queue

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/propertytest"
)

var availableReport = hotline.Report{Presence: hotline.PresenceAvailable}

func buildTable(records []Record) *Table {
	table := NewTable()
	for _, record := range records {
		table.Merge(record)
	}
	return table
}

// startOtherInstance returns a queue that continues from a copy of the table of s.
func (s *script) startOtherInstance() *script {
	return &script{s.T, New(s.now, s.config, buildTable(s.table.ListRecords()), testOperators, new(Counters), s.term+1, s.tenure+1), s.now}
}

func (s *script) mergeTable(other *script) {
	for _, record := range other.table.ListRecords() {
		s.Merge(s.now, record)
	}
}

// answerCallback connects the member of the next callback to the operator "first", and returns that operator's report.
func (s *script) answerCallback(session SessionID) hotline.Report {
	s.Helper()
	s.run(timing.HotlineTick)
	ring := s.takeEffect(EffectCallback)
	s.HandleCallbackResult(s.now, ring, CallbackAccepted)
	s.Join(s.now, session, ring.Address, 0)
	referral := s.takeEffect(EffectReferral)
	s.Leave(s.now, session, true)
	return hotline.Report{LastSerial: referral.Serial, AnsweredKey: referral.AnswerKey}
}

func TestReturningInstanceEndsOnlyTheCallbackThatItHasSeen(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.RequestCallback(s.now, "member", 0)
	repeated, unrepeated := s.startOtherInstance(), s.startOtherInstance()
	s.report("first", s.answerCallback(1))
	repeated.RequestCallback(repeated.now, "member", 0)
	repeated.mergeTable(s)
	require.Equal(t, 1, repeated.GetStatus(s.now).CallbackCount)
	unrepeated.mergeTable(s)
	require.Zero(t, unrepeated.GetStatus(s.now).CallbackCount)
}

func TestLateRejectionKeepsALaterRequest(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.RequestCallback(s.now, "member", 0)
	s.run(timing.HotlineTick)
	ring := s.takeEffect(EffectCallback)
	s.RequestCallback(s.now, "member", 0)
	s.HandleCallbackResult(s.now, ring, CallbackDeclined)
	s.HandleCallbackResult(s.now, s.takeEffect(EffectCallback), CallbackDeclined)
	require.Zero(t, s.GetStatus(s.now).CallbackCount)
}

func TestLateAnswerKeepsALaterRequest(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.RequestCallback(s.now, "member", 0)
	report := s.answerCallback(1)
	s.RequestCallback(s.now, "member", 0)
	s.report("first", report)
	require.Equal(t, 1, s.GetStatus(s.now).CallbackCount)
}

func TestAnswerEndsTheConfirmationsOfAllTerms(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.RequestCallback(s.now, "member", 0)
	s = s.startOtherInstance()
	s.RequestCallback(s.now, "member", 0)
	s.report("first", s.answerCallback(1))
	require.Zero(t, s.GetStatus(s.now).CallbackCount)
}

func TestEachRepeatedRequestWritesARecordInPlaceOfThePreviousOne(t *testing.T) {
	s := newScript(t, testConfig)
	for range 3 {
		record, _ := s.RequestCallback(s.now, "member", 0)
		require.Equal(t, []Record{{Callback: &record}}, s.TakeChanges())
		require.Equal(t, []Record{{Callback: &record}}, s.table.ListRecords())
	}
}

func TestReturningInstanceDoesNotRevertASignIn(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Second, time.Hour} {
		s := newScript(t, testConfig, "first")
		other := s.startOtherInstance()
		s.HandleReport(s.now.Add(clockOffset), "first", hotline.Report{})
		other.report("first", availableReport)
		other.mergeTable(s)
		require.True(t, other.GetStatus(other.now).IsOpen)
		require.True(t, other.startOtherInstance().GetStatus(other.now).IsOpen)
	}
}

func TestReturningInstanceDoesNotEndTheWaitOfAReturnedCaller(t *testing.T) {
	s, paused := newScript(t, testConfig), hotline.Report{Presence: hotline.PresencePaused}
	s.report("first", paused)
	key := s.join(1, EffectPosition).Key
	live, restarted, stateless := s.startOtherInstance(), s.startOtherInstance(), newScript(t, testConfig)
	s.report("first", hotline.Report{})
	s.run(timing.HotlineClosingDelay)
	require.Equal(t, hotline.VerdictClosed, s.takeEffect(EffectVerdict).Verdict)
	for _, other := range []*script{live, restarted, stateless} {
		other.report("first", paused)
		if other.Join(other.now, 1, "", key); other == restarted {
			other = other.startOtherInstance()
		}
		other.mergeTable(s)
		require.Empty(t, other.takeEffects(EffectVerdict))
		require.Equal(t, 1, other.startOtherInstance().GetStatus(other.now).WaitingCount)
	}
}

func TestMembersCopyRestoresOnlyAPendingCallback(t *testing.T) {
	s := newScript(t, testConfig, "first")
	record, _ := s.RequestCallback(s.now, "member", 0)
	stateless := newScript(t, testConfig)
	restored, verdict := stateless.RestoreCallback(stateless.now, record)
	require.Equal(t, hotline.VerdictAccepted, verdict)
	require.Equal(t, record, restored)
	require.Equal(t, []Record{{Callback: &record}}, stateless.TakeChanges())

	s.report("first", s.answerCallback(1))
	for _, age := range []time.Duration{0, 2 * timing.CallbackRetention} {
		s.table.RemoveExpired(s.now.Add(age))
		_, verdict = s.RestoreCallback(s.now.Add(age), record)
		require.Equal(t, hotline.VerdictExpired, verdict)
		require.Zero(t, s.GetStatus(s.now).CallbackCount)
	}
}

func TestCallbackKeepsThePositionOfAnUnknownTicketAndOfARingingCall(t *testing.T) {
	s := newScript(t, testConfig, "first")
	key := s.join(1, EffectReferral).Key
	stateless := newScript(t, testConfig)
	record, _ := stateless.RequestCallback(s.now, "member", key)
	require.Equal(t, key, record.Key)

	s.RequestCallback(s.now, "member", key)
	s.Leave(s.now, 1, true)
	s.run(timing.ReferralConfirmationTimeout)
	require.Equal(t, key, s.takeEffect(EffectCallback).Key)
}

// pairInstance is one machine of a pairModel.
type pairInstance struct {
	*Queue
	clockOffset time.Duration
	// disks holds earlier states of its table.
	disks [][]Record
	// confirmations holds the step of each member's latest request that the table has stored.
	confirmations map[string]int
	// presence is that of the operator's latest report to the queue, if hasReport is set.
	presence  hotline.Presence
	hasReport bool
}

// pendingMessage is the result of a ring or a referral, which may arrive at any later step.
type pendingMessage struct {
	queue  *Queue
	effect Effect
	member string
	step   int
}

// pairModel is two instances that both run, as a displaced one does until it notices, and exchange records in any order.
type pairModel struct {
	*rapid.T
	instances [2]*pairInstance
	now       time.Time
	step      int
	lastTerm  int64
	// records holds all that either instance has written.
	records          []Record
	rings, referrals []pendingMessage
	sessionMembers   []string
	// confirmations holds the step of each member's latest request, and settlements that of the latest ring or referral that has ended one.
	confirmations, settlements map[string]int
	ringCounts                 map[string]int
	// recordSteps holds the step of each confirmation, by its answer key.
	recordSteps map[hotline.Key]int
}

// isLaterThanRing reports whether another queue has confirmed record during a ring of i for its member. That queue has then
// displaced i, which gets no call, and so no record, until its restart.
func (m *pairModel) isLaterThanRing(i *pairInstance, record *CallbackRecord) bool {
	return record != nil && slices.ContainsFunc(m.rings, func(ring pendingMessage) bool {
		return ring.queue == i.Queue && ring.member == record.Address && ring.step < m.recordSteps[getAnswerKey(*record)]
	})
}

func (m *pairModel) drawInstance() (*pairInstance, time.Time) {
	i := m.instances[rapid.IntRange(0, 1).Draw(m.T, "instance")]
	return i, m.now.Add(i.clockOffset)
}

func (m *pairModel) startQueue(i *pairInstance, records []Record) {
	m.lastTerm++
	i.Queue, i.hasReport = New(m.now.Add(i.clockOffset), testConfig, buildTable(records), testOperators, new(Counters), int64(uint64(m.lastTerm)*0x9e3779b97f4a7c15), uint64(m.lastTerm)), false
}

func (m *pairModel) drawMessage(messages []pendingMessage) int {
	if len(messages) == 0 {
		m.Skip("no message")
	}
	return rapid.IntRange(0, len(messages)-1).Draw(m.T, "message")
}

func (m *pairModel) requirePending(table *Table, confirmations map[string]int) {
	for member, step := range confirmations {
		isPending := slices.ContainsFunc(table.ListRecords(), func(r Record) bool { return r.Callback != nil && r.Callback.Address == member })
		require.True(m, isPending || m.settlements[member] >= step || m.ringCounts[member] >= maxCallbackAttempts, "the callback of %s is lost", member)
	}
}

func (m *pairModel) checkInvariants() {
	for _, i := range m.instances {
		m.records = append(m.records, i.TakeChanges()...)
		for _, effect := range i.TakeEffects() {
			if effect.Kind == EffectCallback {
				m.rings = append(m.rings, pendingMessage{i.Queue, effect, effect.Address, m.step})
			} else if effect.Kind == EffectReferral && effect.AnswerKey != effect.Key {
				m.referrals = append(m.referrals, pendingMessage{i.Queue, effect, m.sessionMembers[effect.Session-1], m.step})
			}
		}
		m.requirePending(i.table, i.confirmations)
		require.True(m, !i.hasReport || i.table.operators["first"].Presence == i.presence && i.operators["first"].Presence == i.presence, "a report is reverted")
	}
	m.requirePending(buildTable(m.records), m.confirmations)
	m.step++
}

func (m *pairModel) sendReport(i *pairInstance, now time.Time, report hotline.Report) {
	i.HandleReport(now, "first", report)
	i.presence, i.hasReport = report.Presence, true
}

func (m *pairModel) finishRing(t *rapid.T) {
	index := m.drawMessage(m.rings)
	ring, result := m.rings[index], CallbackResult(rapid.IntRange(0, 3).Draw(t, "result"))
	m.rings = slices.Delete(m.rings, index, index+1)
	for _, i := range m.instances {
		if i.Queue != ring.queue {
			continue
		}
		now := m.now.Add(i.clockOffset)
		m.ringCounts[ring.member]++
		switch i.HandleCallbackResult(now, ring.effect, result); result {
		case CallbackDeclined:
			m.settlements[ring.member] = max(m.settlements[ring.member], ring.step)
		case CallbackAccepted:
			m.sessionMembers = append(m.sessionMembers, ring.member)
			i.Join(now, SessionID(len(m.sessionMembers)), ring.member, 0)
		default:
		}
	}
}

func (m *pairModel) listActions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"": func(*rapid.T) { m.checkInvariants() },
		"request": func(t *rapid.T) {
			i, now := m.drawInstance()
			member := rapid.SampledFrom([]string{"one", "other"}).Draw(t, "member")
			record, verdict := i.RequestCallback(now, member, 0)
			m.recordSteps[getAnswerKey(record)] = m.step
			require.Equal(t, hotline.VerdictAccepted, verdict)
			m.confirmations[member], i.confirmations[member], m.ringCounts[member] = m.step, m.step, 0
			i.Advance(now)
		},
		"finish a ring": m.finishRing,
		"report an answer": func(*rapid.T) {
			referral := m.referrals[m.drawMessage(m.referrals)]
			i, now := m.drawInstance()
			m.settlements[referral.member] = max(m.settlements[referral.member], referral.step)
			referral.queue.Leave(now, referral.effect.Session, true)
			m.sendReport(i, now, hotline.Report{Presence: hotline.PresenceAvailable, LastSerial: referral.effect.Serial, AnsweredKey: referral.effect.AnswerKey})
		},
		"report": func(t *rapid.T) {
			i, now := m.drawInstance()
			m.sendReport(i, now, hotline.Report{Presence: rapid.SampledFrom([]hotline.Presence{1, 1, 1, 0}).Draw(t, "presence")})
		},
		"deliver records": func(t *rapid.T) {
			i, now := m.drawInstance()
			sessions := slices.Collect(maps.Keys(i.sessions))
			for _, record := range rapid.SliceOfN(rapid.SampledFrom(m.records), 1, 20).Draw(t, "records") {
				if !m.isLaterThanRing(i, record.Callback) {
					i.Merge(now, record)
				}
			}
			require.ElementsMatch(t, sessions, slices.Collect(maps.Keys(i.sessions)), "a record ends a live wait")
		},
		"restart": func(*rapid.T) {
			i, _ := m.drawInstance()
			i.disks = append(i.disks, i.table.ListRecords())
			m.startQueue(i, i.table.ListRecords())
		},
		"restart from an old disk": func(t *rapid.T) {
			i, _ := m.drawInstance()
			clear(i.confirmations)
			m.startQueue(i, rapid.SampledFrom(slices.Concat(m.instances[0].disks, m.instances[1].disks)).Draw(t, "disk"))
		},
		"wait": func(t *rapid.T) {
			m.now = m.now.Add(rapid.SampledFrom([]time.Duration{time.Second, 3 * time.Minute}).Draw(t, "duration"))
			for _, i := range m.instances {
				i.Advance(m.now.Add(i.clockOffset))
			}
		},
	}
}

func TestTwoInstancesLoseNoConfirmationAndConverge(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		m := &pairModel{T: t, now: testStartTime, step: 1, confirmations: map[string]int{}, settlements: map[string]int{}, ringCounts: map[string]int{}}
		m.recordSteps = map[hotline.Key]int{}
		for index := range m.instances {
			offset := rapid.SampledFrom([]time.Duration{0, time.Second, time.Hour}).Draw(t, "clock offset")
			m.instances[index] = &pairInstance{clockOffset: offset, disks: [][]Record{nil}, confirmations: map[string]int{}}
			m.startQueue(m.instances[index], nil)
			m.sendReport(m.instances[index], m.now.Add(offset), availableReport)
		}
		for range 5 {
			t.Repeat(m.listActions())
		}
		expected, actual := buildTable(m.records), buildTable(rapid.Permutation(slices.Concat(m.records, m.records)).Draw(t, "records"))
		require.Equal(t, expected.callbacks, actual.callbacks)
		require.Equal(t, expected.requests, actual.requests)
	})
}

func TestInstanceWithAClockAheadDoesNotRevertASignInAfterARestart(t *testing.T) {
	failed := newScript(t, testConfig, "first")
	active := failed.startOtherInstance()
	failed.HandleReport(failed.now.Add(time.Hour), "first", hotline.Report{})
	active.report("first", availableReport)
	restarted := active.startOtherInstance()
	restarted.mergeTable(failed)
	require.True(t, restarted.GetStatus(restarted.now).IsOpen, "the sign-in is reverted")
}
