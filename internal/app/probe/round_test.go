package probe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func buildTable(counts ...int) (table groupTable) {
	for kind := range kindCount {
		for index := range counts[kind] {
			table[kind] = append(table[kind], group{kind: kind, id: topology.GroupID(index + 1), name: fmt.Sprint(kind, index)})
		}
	}
	return table
}

func runRound(table groupTable, failure cause, isFailing func(*testCall) bool, homes ...groupTable) *Result {
	r := round{groups: table, homes: homes, placeCall: func(call *testCall) {
		if isFailing(call) {
			call.cause = failure
		}
	}}
	r.placeAllCalls()
	return r.buildResult()
}

func matchGroups(groups ...group) func(*testCall) bool {
	return func(call *testCall) bool {
		return slices.ContainsFunc(groups, func(g group) bool { return call.caller[g.kind] == g || call.callee[g.kind] == g })
	}
}

func listGroupsInState(result *Result, expected state) (groups []group) {
	for _, g := range result.groups {
		if g.state == expected {
			groups = append(groups, g.group)
		}
	}
	return groups
}

func TestEverySetOfFailedGroupsIsFoundExactly(t *testing.T) {
	table := buildTable(2, 2, 2)
	all := slices.Concat(table[:]...)
	for mask := range 1 << len(all) {
		var failed []group
		for index, g := range all {
			if mask>>index&1 == 1 {
				failed = append(failed, g)
			}
		}
		result := runRound(table, causeNoRing, matchGroups(failed...))
		require.Equal(t, mask == 0, result.IsHealthy())
		if isWholeKindDown := mask&(mask>>1)&0b010101 != 0; isWholeKindDown {
			require.Equal(t, all, listGroupsInState(result, stateUnknown))
		} else {
			require.Equal(t, failed, listGroupsInState(result, stateFailed))
			require.Empty(t, listGroupsInState(result, stateUnknown))
		}
		require.Empty(t, result.pathFailures)
	}
}

func TestLargeNetworkNeedsTwoCallsPerRegion(t *testing.T) {
	table := buildTable(40, 8, 25)
	require.Equal(t, 80, runRound(table, causeNoRing, matchGroups()).callCount)
	failed := []group{table[kindRegion][7], table[kindSpine][3], table[kindLighthouse][24]}
	require.Equal(t, failed, listGroupsInState(runRound(table, causeNoRing, matchGroups(failed...)), stateFailed))
}

func TestPartitionBetweenLighthouseGroupsBlamesNeither(t *testing.T) {
	result := runRound(buildTable(2, 2, 2), causeNoRing, func(call *testCall) bool { return call.caller[kindLighthouse] != call.callee[kindLighthouse] })
	require.False(t, result.IsHealthy())
	require.Len(t, listGroupsInState(result, stateOK), 6)
	require.Len(t, result.pathFailures, 2)
}

func TestRevokedIdentityBlamesNoGroup(t *testing.T) {
	table := buildTable(2, 2, 2)
	result := runRound(table, causeDenied, matchGroups(table[kindLighthouse][0]))
	require.Empty(t, listGroupsInState(result, stateFailed))
	require.Equal(t, table[kindLighthouse][:1], listGroupsInState(result, stateUnknown))
}

func TestLighthouseGroupWithoutIdentitiesIsReported(t *testing.T) {
	prober := Prober{credentials: new(Credentials), directory: &topology.Directory{Slots: topology.NewSlotMap([]topology.GroupID{9})}}
	result := prober.testGroups(t.Context())
	require.False(t, result.IsHealthy())
	require.Equal(t, []groupResult{{group: group{kind: kindLighthouse, id: 9, name: "9"}, state: stateUnknown, cause: causeNoIdentity}}, result.groups)
}

func TestGroupsOfAHomeAreBlamedExactly(t *testing.T) {
	table := buildTable(2, 1, 2)
	region, spine, lighthouse := table[kindRegion][0], group{kindSpine, 7, "s", 1}, group{kindLighthouse, 7, "l", 1}
	home := groupTable{{region}, {spine}, {lighthouse}}
	for _, test := range []struct{ down, failed, unknown []group }{
		{},
		{down: []group{spine}, failed: []group{spine}},
		{down: []group{lighthouse}, failed: []group{lighthouse}, unknown: []group{spine}},
		{down: []group{region}, failed: []group{region}, unknown: []group{spine}},
		{down: table[kindSpine], failed: table[kindSpine], unknown: slices.Concat(table[kindRegion][1:], table[kindLighthouse])},
	} {
		result := runRound(table, causeNoRing, func(call *testCall) bool {
			return !call.caller.isPossible() || matchGroups(test.down...)(call)
		}, home)
		require.Equal(t, test.failed, listGroupsInState(result, stateFailed))
		require.Equal(t, test.unknown, listGroupsInState(result, stateUnknown))
	}
	for name, isFailing := range map[string]func(*testCall) bool{
		"transit": func(call *testCall) bool { return call.caller.isGlobal() != call.callee.isGlobal() },
		"abroad":  func(call *testCall) bool { return !call.caller.isGlobal() && call.caller[kindRegion] != region },
	} {
		require.NotEmpty(t, runRound(table, causeNoRing, isFailing, home).pathFailures, name)
	}
}

func FuzzCredentials(f *testing.F) {
	f.Add([]byte(`{"version":1,"spine_groups":{"1":"north"},"profiles":{}}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if prober, err := New(encoded, time.Second); err == nil {
			require.NotEmpty(t, prober.profiles)
		}
	})
}
