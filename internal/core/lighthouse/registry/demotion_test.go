package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// demoteMember returns a group in which the member at index is isolated, and the other two are each
// other's witnesses.
func demoteMember(t *testing.T, index int) (g *testGroup, absent, first, second *testMember) {
	g, _, _, _ = startRegisteredGroup(t)
	absent, first, second = g.members[index], g.members[(index+1)%memberCount], g.members[(index+2)%memberCount]
	g.isolate(absent)
	g.waitUntil(func() bool { return first.demotion.hasWitness() && second.demotion.hasWitness() })
	return g, absent, first, second
}

func TestTwoMembersSurviveEachOthersRestarts(t *testing.T) {
	for index := range memberCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			g, _, first, second := demoteMember(t, index)
			version := uint64(1)
			for _, m := range []*testMember{first, second} {
				backup := m.disk.Clone(0)
				for _, stop := range []func(){m.crash, m.wipe, func() { m.restore(backup) }} {
					g.register(g.buildRequest(1, version, 1))
					version++
					stop()
					m.start()
					require.Less(t, g.waitUntil(m.hasLease), time.Second)
					require.Equal(t, version, m.readVersion(1))
				}
			}
			g.heal()
			g.verifyRecovery()
		})
	}
}

func TestReturnedMemberCountsTowardQuorumsAgain(t *testing.T) {
	g, _, first, second := demoteMember(t, 0)
	g.heal()
	g.waitUntil(g.isServing)
	require.False(t, first.demotion.hasWitness() || second.demotion.hasWitness())
	first.crash()
	g.register(g.buildRequest(1, 1, 1))
}

// The witness would let the next boot of first join without whatever first and absent had committed.
func TestDemotedMemberFormsNoQuorumWithoutTheWitness(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			g, absent, first, witness := demoteMember(t, 0)
			if restarts {
				first.wipe()
				first.start()
				g.waitUntil(first.hasLease)
			}
			g.heal()
			g.isolate(witness)
			g.run(20 * time.Second)
			require.False(t, first.hasLease() || absent.hasLease())
			require.True(t, witness.demotion.getState(witness.getPeer(first)).isWitnessed)
			g.heal()
			g.verifyRecovery()
		})
	}
}

func TestDemotedMemberReplacesACrashedWitness(t *testing.T) {
	knownissue.ExpectFailure(t, "two connected members have no leader", func(t *testing.T) {
		g, _, _, witness := demoteMember(t, 0)
		witness.crash()
		g.heal()
		g.run(time.Minute)
		require.True(t, g.hasLeader(), "two connected members have no leader")
	})
}

// This is the counterexample of journal/bugs/witness-crash.md to every rule by which two members end a demotion alone.
func TestEndingADemotionWithoutTheWitnessLosesARegistration(t *testing.T) {
	g, returned, first, witness := demoteMember(t, 0)
	backup := first.disk.Clone(0)
	g.heal()
	g.isolate(witness)
	g.run(time.Minute)
	first.demotion.endDemotion()
	g.register(g.buildRequest(1, 1, 1))

	first.restore(backup)
	g.heal()
	g.isolate(returned)
	first.start()
	g.waitUntil(first.hasLease)
	binding, _ := first.Lookup(new(makeID(1)))
	require.EqualValues(t, 1, binding.Version, "version 2 is acknowledged, and the witness has admitted a member without it")
}

// This and the next test are the counterexamples of journal/bugs/witness-crash.md to a witness that routes without a lease.
func TestWitnessRoutesNoInviteThatItsNextBootLeavesUnfenced(t *testing.T) {
	g, _, _, _ := demoteMember(t, 0)
	leader, witness, _ := g.getRoles()
	if witness.index == 0 {
		witness = g.members[3-leader.index]
	}
	g.run(time.Second)
	leader.isPaused = true
	g.run(time.Minute)
	witness.invite(1)
	witness.crash()
	witness.start()
	leader.resume()
	g.register(g.buildTakeover(1, 1, 2)) // The oracle checks the fence.
}

func TestIsolatedWitnessRoutesNoInviteAfterAForcedRecovery(t *testing.T) {
	g, _, witness, forced := demoteMember(t, 0)
	g.heal()
	g.isolate(witness)
	forced.restartByForce()
	g.run(time.Minute)
	g.register(g.buildTakeover(1, 1, 2))
	require.Zero(t, witness.readVersion(1))
}

func TestForcedRecoveryEndsADemotion(t *testing.T) {
	for index := range 2 {
		g, absent, first, witness := demoteMember(t, 0)
		g.register(g.buildRequest(1, 1, 1))
		witness.crash()
		g.heal()
		[]*testMember{absent, first}[index].restartByForce()
		g.waitUntil(func() bool { return absent.readVersion(1) == 2 && first.readVersion(1) == 2 })
	}
}

func TestWitnessAcceptsNoOfferThatItsLogDoesNotCover(t *testing.T) {
	_, witness, _, _ := startRegisteredGroup(t)
	sender, own := witness.Replica.group.peers[0], witness.rejoin.buildReport()
	laterTerm, longerLog := own, own
	laterTerm.Term++
	longerLog.LogPosition.Index++
	for _, offered := range []report{laterTerm, longerLog, own} {
		witness.demotion.handleHello(sender, &hello{Report: offered, Demotion: demotionReport{Sequence: 1, IsOffered: true}})
		require.Equal(t, offered == own, witness.demotion.getState(sender).isWitnessed)
	}
	witness.demotion.handleHello(sender, &hello{Report: own, Demotion: demotionReport{Sequence: 2}})
	witness.demotion.handleHello(sender, &hello{Report: own, Demotion: demotionReport{Sequence: 1, IsOffered: true}})
	require.False(t, witness.demotion.getState(sender).isWitnessed, "a delayed offer does not undo its withdrawal")
}

func TestOneCutLinkDemotesNobody(t *testing.T) {
	g, leader, first, second := startRegisteredGroup(t)
	g.isBlocked[leader.index][first.index] = true
	g.run(5 * timing.DemotionDelay)
	g.heal()
	second.crash()
	g.register(g.buildRequest(1, 1, 1))
}

func TestDemotionEndsWhicheverHelloIsLost(t *testing.T) {
	for step := range 8 {
		g, absent, first, _ := demoteMember(t, 0)
		first.crash()
		first.start()
		g.waitUntil(first.hasLease)
		g.heal()
		first.getPeer(absent).requestHello(true) // As a new link does.
		first.scheduler.hasWork = true
		g.run(time.Duration(step) * g.delay)
		g.isolate(absent)
		g.run(time.Second)
		g.heal()
		g.waitUntil(func() bool { return g.isServing() && first.demotion.demoted == nil })
	}
}
