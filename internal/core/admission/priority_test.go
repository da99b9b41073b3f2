package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/wire"
)

// listFlows divides rate among sourceCount sources, from firstSource on.
func listFlows(priority wire.Priority, firstSource, sourceCount uint8, rate float64) (flows []*flow) {
	for index := range sourceCount {
		flows = append(flows, &flow{priority: priority, source: firstSource + index, rate: rate / float64(sourceCount)})
	}
	return flows
}

func sumAdmitted(flows []*flow) (admittedCount, offeredCount int) {
	for _, f := range flows {
		admittedCount, offeredCount = admittedCount+f.admittedCount, offeredCount+f.offeredCount
	}
	return admittedCount, offeredCount
}

func TestAdmittedCallsPassAnyExcessOfNewWork(t *testing.T) {
	s, admitted := newServer(), listFlows(wire.PriorityAdmittedCall, 0, 8, 0.6*capacity)
	s.maxSourceShare = 0.25
	newWork := append(listFlows(wire.PriorityNewCall, 0, 8, 10*capacity), listFlows(wire.PriorityBackground, 0, 8, 5*capacity)...)
	s.run(3*time.Second, append(newWork, admitted...)...)
	s.run(5*time.Second, append(newWork, admitted...)...)
	admittedCount, offeredCount := sumAdmitted(admitted)
	require.Equal(t, offeredCount, admittedCount)
}

func TestFalsePriorityTakesABoundedShare(t *testing.T) {
	for sourceCount, maxShare := range map[uint8]float64{1: 0.36, 20: maxAdmittedShare + 0.01} {
		s, liars, callers := newServer(), listFlows(wire.PriorityAdmittedCall, 100, sourceCount, 10*capacity), listFlows(wire.PriorityNewCall, 0, 20, 2*capacity)
		s.maxSourceShare = 0.25
		s.run(3*time.Second, append(liars, callers...)...)
		s.run(5*time.Second, append(liars, callers...)...)
		liarCount, _ := sumAdmitted(liars)
		callerCount, _ := sumAdmitted(callers)
		require.Less(t, float64(liarCount)/float64(liarCount+callerCount), maxShare, "%d sources", sourceCount)
		require.InDelta(t, 5*capacity, liarCount+callerCount, 0.05*5*capacity)
	}
}

func TestFalsePriorityDoesNotLowerTheCostOfAnInvite(t *testing.T) {
	costs := FrameCosts{Refresh: 0.1}
	for priority := range wire.PriorityCount {
		request := costs.NewRequest(wire.ClassInvite, priority, 0, MaxRefreshSize+1)
		require.Equal(t, Request{Priority: max(priority, wire.PriorityNewCall), Cost: 1}, request)
		require.Equal(t, Request{Priority: priority, Cost: 1}, costs.NewRequest(wire.ClassRegister, priority, 0, MaxPlainRegistrationSize+1))
	}
}
