package epoch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

var (
	spine      = topology.Router{ID: 1, Level: topology.Spine, Group: 1}
	lighthouse = topology.Router{ID: 2, Level: topology.Lighthouse, Group: 1}
	startTime  = time.Unix(1_800_000_000, 0)
)

// testLink holds the latest frame in either direction.
type testLink struct {
	node.Network
	startTime clock.Time
	payload   []byte
	keeper    Keeper
}

func (l *testLink) GetPeer(topology.RouterID) node.Peer {
	return node.Peer{Connected: true, StartTime: l.startTime}
}

func (l *testLink) Send(_ topology.RouterID, _ wire.Class, _ clock.Time, payload []byte) bool {
	l.payload = payload
	return true
}

// exchangeEpochs restarts the link, and runs one announcement and its answer.
func (l *testLink) exchangeEpochs(t *testing.T, client *Client, elapsed time.Duration, history uint64, wallTime time.Time) {
	now, readTime := clock.Time(elapsed), func() time.Time { return wallTime }
	l.startTime++
	require.Equal(t, now.Add(retryInterval), client.Advance(now, []topology.Router{spine}, history, readTime))
	require.True(t, l.keeper.HandleFrame(now, l, &node.Frame{From: &lighthouse, Class: wire.ClassControl, Payload: l.payload}))
	require.True(t, client.HandleFrame(now, &node.Frame{From: &spine, Class: wire.ClassControl, Payload: l.payload}, readTime))
	require.Equal(t, clock.Never, client.Advance(now, []topology.Router{spine}, history, readTime))
	require.False(t, client.IsAwaitingAnswers(now, true))
}

func TestNewHistoryInheritsTheRunningClockOfEveryEarlierOne(t *testing.T) {
	link := &testLink{}
	first := NewClient(link)
	link.exchangeEpochs(t, first, 0, 7, startTime)
	link.exchangeEpochs(t, first, time.Second, 7, startTime)
	require.False(t, first.HasPreviousHistory())

	second := NewClient(link)
	link.exchangeEpochs(t, second, time.Hour, 8, startTime.Add(-time.Hour))
	require.Equal(t, startTime.Add(time.Hour+time.Second), second.GetInheritedTime())
	require.True(t, second.HasPreviousHistory() && second.MayBePreviousHistory(7))
	link.exchangeEpochs(t, second, 2*time.Hour, 8, startTime)
	require.Equal(t, startTime.Add(time.Hour+time.Second), second.GetInheritedTime(), "a new link must not date the logins after it")

	// A restarted spine learns the inherited time from the group.
	link.keeper = Keeper{}
	link.exchangeEpochs(t, second, 3*time.Hour, 8, startTime)
	third := NewClient(link)
	link.exchangeEpochs(t, third, 4*time.Hour, 9, startTime)
	require.Equal(t, startTime.Add(4*time.Hour+time.Second), third.GetInheritedTime())
	require.False(t, third.MayBePreviousHistory(7))
}

func TestSpineCannotPutVersionsFarAhead(t *testing.T) {
	link := &testLink{}
	link.exchangeEpochs(t, NewClient(link), 0, 7, startTime.Add(50*MaxLeadTime))
	client := NewClient(link)
	link.exchangeEpochs(t, client, 0, 8, startTime)
	require.Equal(t, startTime.Add(MaxLeadTime+time.Second), client.GetInheritedTime())
}

func TestSilentSpineIsAwaitedBriefly(t *testing.T) {
	client := NewClient(&testLink{})
	client.Advance(0, []topology.Router{spine}, 7, func() time.Time { return startTime })
	require.True(t, client.IsAwaitingAnswers(clock.Time(answerTimeout)-1, false))
	require.False(t, client.IsAwaitingAnswers(clock.Time(answerTimeout), true))
}

func FuzzHandleFrame(f *testing.F) {
	link := &testLink{}
	sendEpoch(link, spine.ID, Epoch{7, 1_800_000_000}, 0)
	f.Add(link.payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		link := &testLink{}
		if link.keeper.HandleFrame(0, link, &node.Frame{From: &lighthouse, Class: wire.ClassControl, Payload: payload}) {
			answer, isValid := parseEpoch(&node.Frame{Class: wire.ClassControl, Payload: link.payload})
			require.True(t, isValid)
			require.Zero(t, answer)
		}
	})
}
