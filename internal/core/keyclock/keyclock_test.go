package keyclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/nodetest"
	"github.com/vanterra/mist/internal/testutil/propertytest"
)

const (
	day = 24 * time.Hour
	// stepSize is the resolution of the tests' time. A restart loses at most one step of running time.
	stepSize = 10 * time.Minute
	// firstEpoch contains startTime. Its low byte wraps within a few days.
	firstEpoch = 86*handle.EpochCount - 3
	startTime  = firstEpoch*day + 7*time.Hour
)

// testGroup is a group with epochs of one day, whose running members have links without delay.
type testGroup struct {
	members []*testMember
	now     time.Duration
	// linkCount makes the StartTime of each link differ.
	linkCount clock.Time
}

type testMember struct {
	node.Core
	group       *testGroup
	router      topology.Router
	clockOffset time.Duration
	dispute     node.ClockDispute
	// secret and saved are on its disk.
	secret handle.Secret
	saved  []byte

	*nodetest.Network
	keyring handle.Keyring
	// clock is nil while the member is stopped.
	clock *Clock
}

func startTestGroup(memberCount int) *testGroup {
	g := &testGroup{now: startTime}
	for index := range memberCount {
		router := topology.Router{ID: topology.RouterID(index + 1), Level: topology.Relay, Group: 1}
		g.members = append(g.members, &testMember{group: g, router: router, secret: g.issueSecret()})
	}
	g.startAll()
	return g
}

// issueSecret returns the secret of a bundle that the authority signs now.
func (g *testGroup) issueSecret() handle.Secret {
	secret := handle.Secret{Chain: crypt.Key{1}, Epoch: firstEpoch - 1}
	secret.Ratchet(uint64(g.now/day) - 1)
	return secret
}

func (m *testMember) Load() []byte { return m.saved }

func (m *testMember) Save(snapshot []byte) { m.saved = snapshot }

func (m *testMember) GetClockDispute() node.ClockDispute { return m.dispute }

func (m *testMember) retireKeys(keyTime time.Time) {
	m.secret.Ratchet(max(uint64(time.Duration(keyTime.UnixNano())/day), 1) - 1)
	_ = m.keyring.Load([]handle.Secret{m.secret}, 0, 0) // The secret has generation 0.
}

func (m *testMember) start() {
	g := m.group
	var siblings []topology.Router
	for _, other := range g.members {
		if other != m {
			siblings = append(siblings, other.router)
		}
	}
	m.Network = nodetest.NewNetwork(m.router, siblings...)
	m.View.HandleEpoch = day
	environment := node.Environment{Network: m, ReadWallClock: func() time.Time { return time.Unix(0, 0).Add(g.now + m.clockOffset) }}
	m.retireKeys(time.Unix(0, 0))
	m.clock = New(clock.Time(g.now), environment, m.View, m, Config{Keyring: &m.keyring, Store: m, RetireKeys: m.retireKeys})
	g.linkCount++
	for _, other := range g.members {
		if other.clock != nil {
			m.Peers[other.router.ID], other.Peers[m.router.ID] = node.Peer{Connected: true, StartTime: g.linkCount}, node.Peer{Connected: true, StartTime: g.linkCount}
		}
	}
	g.exchangeAnnouncements()
}

func (g *testGroup) startAll() {
	for _, m := range g.members {
		m.start()
	}
}

func (g *testGroup) stopAll() {
	for _, m := range g.members {
		m.clock = nil
	}
}

func (g *testGroup) listRunning() (running []*testMember) {
	for _, m := range g.members {
		if m.clock != nil {
			running = append(running, m)
		}
	}
	return running
}

func (g *testGroup) exchangeAnnouncements() {
	for hasSent := true; hasSent; {
		hasSent = false
		for _, m := range g.listRunning() {
			m.clock.Update(clock.Time(g.now))
			for _, sent := range m.TakeSent() {
				if receiver := g.members[sent.To-1]; receiver.clock != nil {
					receiver.clock.HandleFrame(clock.Time(g.now), node.Frame{From: &m.router, Class: sent.Class, Payload: sent.Payload})
					hasSent = true
				}
			}
		}
	}
}

func (g *testGroup) run(duration time.Duration) {
	for range duration / stepSize {
		g.now += stepSize
		g.exchangeAnnouncements()
	}
}

func (g *testGroup) setClockOffsets(offset time.Duration) {
	for _, m := range g.members {
		m.clockOffset = offset
	}
	g.exchangeAnnouncements()
}

func (m *testMember) sealHandle() []byte {
	sealed := make([]byte, handle.Overhead)
	m.keyring.Seal(sealed, handle.KindRelay, nil)
	return sealed
}

// countOpeners returns how many running members open sealed.
func (g *testGroup) countOpeners(sealed []byte) (count int) {
	for _, m := range g.listRunning() {
		if _, isOpened := m.keyring.Open(nil, handle.KindRelay, sealed); isOpened {
			count++
		}
	}
	return count
}

// requireLifetime seals a handle at every member. All members must open it for an epoch, and none after maxLifetime.
func (g *testGroup) requireLifetime(t *testing.T, maxLifetime time.Duration) {
	t.Helper()
	var handles [][]byte
	for _, m := range g.members {
		handles = append(handles, m.sealHandle())
	}
	g.run(day - stepSize)
	for index, sealed := range handles {
		require.Equal(t, len(g.members), g.countOpeners(sealed), "the handle of member %d expires early", index)
	}
	g.run(maxLifetime - day + stepSize)
	for index, sealed := range handles {
		require.Zero(t, g.countOpeners(sealed), "the handle of member %d expires late", index)
	}
}

func TestRightClocksSealAndEraseByTheEpochsOfUnixTime(t *testing.T) {
	g := startTestGroup(3)
	g.run(day)
	for range 5 * day / stepSize {
		g.run(stepSize)
		for _, m := range g.members {
			require.Equal(t, byte(g.now/day), m.sealHandle()[1])
			require.Equal(t, g.issueSecret(), m.secret)
		}
	}
}

func TestKeysExpireOnScheduleWhileAllClocksAreWrong(t *testing.T) {
	for _, offset := range []time.Duration{-400 * day, -3 * day, 3 * day, 400 * day} {
		t.Run(offset.String(), func(t *testing.T) {
			g := startTestGroup(3)
			g.run(2 * day)
			sealed := g.members[0].sealHandle()
			g.setClockOffsets(offset)
			g.run(day - stepSize)
			require.Equal(t, 3, g.countOpeners(sealed))
			g.run(day)
			require.Zero(t, g.countOpeners(sealed))
			g.requireLifetime(t, 2*day)
			g.setClockOffsets(0)
			g.requireLifetime(t, 2*day)
		})
	}
}

func TestClockThatIsAheadForLessThanAnEpochLeavesNoLead(t *testing.T) {
	g := startTestGroup(3)
	g.run(2 * day)
	g.setClockOffsets(3 * day)
	g.run(day - 2*stepSize)
	g.setClockOffsets(0)
	g.run(3 * day)
	require.Equal(t, byte(g.now/day), g.members[0].sealHandle()[1])
	require.Equal(t, g.issueSecret(), g.members[0].secret)
}

func TestGroupThatLosesPowerEveryDayKeepsErasingAndOpensTheHandlesOfANewBundle(t *testing.T) {
	g := startTestGroup(3)
	for range 30 {
		g.run(12 * time.Hour)
		require.GreaterOrEqual(t, g.members[0].secret.Epoch+3, g.issueSecret().Epoch)
		g.stopAll()
		g.run(12 * time.Hour)
		g.startAll()
	}
	replaced := g.members[2]
	replaced.secret, replaced.saved = g.issueSecret(), nil
	replaced.start()
	g.requireLifetime(t, 3*day)
	require.Equal(t, g.issueSecret(), g.members[0].secret)
}

func TestReturningMemberErasesItsOldKeysAtOnce(t *testing.T) {
	for _, offset := range []time.Duration{0, -10 * day} {
		g := startTestGroup(3)
		absent := g.members[0]
		absent.clock = nil
		g.run(10 * day)
		absent.clockOffset = offset
		absent.start()
		require.Equal(t, g.issueSecret(), absent.secret, "offset %s", offset)
		g.requireLifetime(t, 3*day)
	}
}

func TestReturningMemberWithoutSiblingsSealsByTheLatestClockOfADispute(t *testing.T) {
	g := startTestGroup(1)
	g.stopAll()
	g.run(10 * day)
	m := g.members[0]
	m.clockOffset, m.dispute.MaxLag = -10*day, 10*day
	m.start()
	require.Equal(t, byte(g.now/day), m.sealHandle()[1])
}

func TestSeizedSiblingCannotEraseAKey(t *testing.T) {
	g := startTestGroup(3)
	seized := g.members[2]
	seized.clock = nil
	for dayCount := range 4 {
		forged := announcement{1<<32 - 1, 1<<32 - 1}
		sealed := g.members[0].sealHandle()
		for _, m := range g.listRunning()[:1+dayCount%2] {
			payload := codec.AppendOption(nil, optionType, codec.Append(nil, forged.transcode))
			m.clock.HandleFrame(clock.Time(g.now), node.Frame{From: &seized.router, Class: wire.ClassControl, Payload: payload})
		}
		g.run(day - stepSize)
		require.Equal(t, 2, g.countOpeners(sealed), "day %d", dayCount)
	}
}

// A router's first neighbor after a start disputes its clock alone.
func TestSiblingThatAlsoDisputesTheClockCannotEraseAKey(t *testing.T) {
	g := startTestGroup(3)
	m, seized := g.members[0], g.members[2]
	seized.clock = nil
	sealed, forged := m.sealHandle(), announcement{firstEpoch + 10, firstEpoch + 10}
	m.dispute.MaxLag = 10 * day
	payload := codec.AppendOption(nil, optionType, codec.Append(nil, forged.transcode))
	m.clock.HandleFrame(clock.Time(g.now), node.Frame{From: &seized.router, Class: wire.ClassControl, Payload: payload})
	g.run(stepSize)
	require.Equal(t, 2, g.countOpeners(sealed))
}

// One member keeps running, so that each handle has a running time.
func TestHandleOpensForAnEpochDespiteAnyClockStepsAndRestarts(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		g := startTestGroup(3)
		sealTimes := map[string]time.Duration{}
		for range 8 {
			m := g.members[rapid.IntRange(0, 2).Draw(t, "member")]
			m.clockOffset = rapid.SampledFrom([]time.Duration{0, 0, 5 * time.Hour, -3 * day, 3 * day, 100 * day}).Draw(t, "offset")
			if rapid.Bool().Draw(t, "toggles power") && m != g.members[0] {
				if m.clock == nil {
					m.start()
				} else {
					m.clock = nil
				}
			}
			for range rapid.IntRange(1, 10).Draw(t, "duration") {
				g.run(3 * time.Hour)
				for _, running := range g.listRunning() {
					sealTimes[string(running.sealHandle())] = g.now
				}
				for sealed, sealTime := range sealTimes {
					if g.now-sealTime <= day*3/4 {
						require.Equal(t, len(g.listRunning()), g.countOpeners([]byte(sealed)), "age %s", g.now-sealTime)
					}
				}
			}
		}
	})
}

func FuzzAnnouncementAndState(f *testing.F) {
	f.Add(codec.Append(nil, (&announcement{firstEpoch + 3, firstEpoch}).transcode), codec.Append(nil, (&state{startTime, startTime + day, time.Hour}).transcode))
	f.Fuzz(func(t *testing.T, announced, saved []byte) {
		g := startTestGroup(2)
		m := g.members[0]
		m.saved = saved
		m.start()
		m.clock.handleAnnouncement(&node.Frame{From: &g.members[1].router, Payload: codec.AppendOption(nil, optionType, announced)})
		require.Greater(t, m.clock.Update(clock.Time(g.now)), clock.Time(g.now))
		require.NotZero(t, g.countOpeners(m.sealHandle()))
	})
}
