package checker

import (
	"slices"
	"time"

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

// mayBePushOfQuery reports whether push may have been requested by the peer in one of connectedCalls. That peer must still be in its call,
// and the pushed phone must have been silent for timing.SilenceTimeout: its process has died, or a cut separates them or has just ended.
func (c *Checker) mayBePushOfQuery(push *history.Event, connectedCalls []*replay.Call) bool {
	acceptTime := push.Time - push.Delay
	return slices.ContainsFunc(connectedCalls, func(call *replay.Call) bool {
		side, peerSide := history.Caller, history.Callee
		if call.Callee == push.Identity {
			side, peerSide = peerSide, side
		}
		isSilent := c.getDeathTime(call, side) <= acceptTime-timing.SilenceTimeout ||
			slices.ContainsFunc(c.state.Cuts, func(cut replay.Cut) bool {
				return max(cut.StartTime, call.Times[replay.Outcome])+timing.SilenceTimeout <= min(cut.EndTime, acceptTime) &&
					cut.EndTime >= acceptTime-timing.SilentProbeInterval && c.state.CrossesBorder(call, cut.Region, acceptTime)
			})
		return isSilent && min(call.Times[replay.GetEndStep(peerSide)], c.getDeathTime(call, peerSide)) >= acceptTime-usualPushLag
	})
}

// getDeathTime returns when the process at side lost power or was last killed without having left call, or replay.Never.
func (c *Checker) getDeathTime(call *replay.Call, side history.Side) time.Duration {
	endStep, phone := replay.GetEndStep(side), c.state.GetPhone(call.Phones[side])
	switch {
	case call.EndReasons[side] == history.ReasonPowerOff:
		return call.Times[endStep]
	case call.Has(endStep):
		return replay.Never
	case phone.LastKillTime >= call.Times[replay.Start]:
		return phone.LastKillTime
	default:
		return phone.PowerOffTime
	}
}
