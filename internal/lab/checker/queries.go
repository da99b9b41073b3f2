package checker

import (
	"slices"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// isRefused reports whether the routers have ended call, which may therefore never have reached its callee's leader.
func isRefused(call *replay.Call) bool {
	return call.Has(replay.Outcome) && call.Outcome == history.Busy && call.Reason != history.ReasonCalleeBusy && !call.Has(replay.Ringback)
}

// listConnectedCalls returns the connected calls of each identity that is a callee in dues.
func (c *Checker) listConnectedCalls(dues []dueReport) map[history.Identity][]*replay.Call {
	calls := make(map[history.Identity][]*replay.Call)
	for _, due := range dues {
		calls[due.callee] = nil
	}
	for call := range c.state.IterateCalls() {
		for _, party := range call.Phones {
			if _, isListed := calls[party.Identity]; isListed && call.Has(replay.Outcome) && call.Outcome == history.Connected {
				calls[party.Identity] = append(calls[party.Identity], call)
			}
		}
	}
	return calls
}

// mayBePushOfQuery reports whether push may have been requested by the peer in one of connectedCalls. That peer must still be in its
// call, and must have had a reason to find the pushed phone silent: a cut that the call crosses, or a process that died in the call.
func (c *Checker) mayBePushOfQuery(push *history.Event, connectedCalls []*replay.Call) bool {
	acceptTime := push.Time - push.Delay
	return slices.ContainsFunc(connectedCalls, func(call *replay.Call) bool {
		side, peerSide, connectTime := history.Caller, history.Callee, call.Times[replay.Outcome]
		if call.Callee == push.Identity {
			side, peerSide = peerSide, side
		}
		hasCut := slices.ContainsFunc(c.state.Cuts, func(cut replay.Cut) bool {
			return cut.StartTime <= acceptTime && cut.EndTime >= connectTime && c.state.CrossesBorder(call, cut.Region, acceptTime)
		})
		return connectTime+timing.SilenceTimeout <= acceptTime && call.Times[replay.GetEndStep(peerSide)] >= acceptTime-usualPushLag &&
			(hasCut || !call.Has(replay.GetEndStep(side)) || call.EndReasons[side] == history.ReasonPowerOff)
	})
}
