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

func hasConnected(call *replay.Call) bool {
	return call.Has(replay.Outcome) && call.Outcome == history.Connected
}

// mayBeAnswered is false if the ring was rejected or has expired. A callee that has answered ends with history.ReasonTimeout only by its caller's TIMEOUT.
func mayBeAnswered(call *replay.Call) bool {
	hasExpired := call.EndReasons[history.Callee] == history.ReasonTimeout && call.Reason != history.ReasonTimeout
	return call.Has(replay.Start) && call.Has(replay.Ring) && !call.Has(replay.Reject) && !hasExpired
}

// listQueryableCalls returns, for each identity that is a callee in dues, the calls whose peer may query it. A callee queries from its
// answer on, which a history does not record. Each call that may have been answered therefore counts for its caller.
func (c *Checker) listQueryableCalls(dues []dueReport) map[history.Identity][]*replay.Call {
	calls := make(map[history.Identity][]*replay.Call)
	for _, due := range dues {
		calls[due.callee] = nil
	}
	for call := range c.state.IterateCalls() {
		for side, party := range call.Phones {
			if _, isListed := calls[party.Identity]; isListed && (hasConnected(call) || history.Side(side) == history.Caller && mayBeAnswered(call)) {
				calls[party.Identity] = append(calls[party.Identity], call)
			}
		}
	}
	return calls
}

// mayBePushOfQuery reports whether push may have been requested by the peer in one of queryableCalls. That peer must still be in its call,
// must have started to query, and must have reached the home of the pushed phone since.
func (c *Checker) mayBePushOfQuery(push *history.Event, queryableCalls []*replay.Call) bool {
	acceptTime := push.Time - push.Delay
	return slices.ContainsFunc(queryableCalls, func(call *replay.Call) bool {
		side, peerSide := history.Caller, history.Callee
		if call.Callee == push.Identity {
			side, peerSide = peerSide, side
		}
		queryTime := c.getFirstQueryTime(call, side, acceptTime)
		return queryTime <= acceptTime && min(call.Times[replay.GetEndStep(peerSide)], c.getDeathTime(call, peerSide)) >= acceptTime-usualPushLag &&
			!c.state.IsCutOffFromPeerHome(call, peerSide, max(queryTime, acceptTime-timing.PushLifetime)-2*c.maxSkew, acceptTime+2*c.maxSkew)
	})
}

// getFirstQueryTime returns when the phone at side of call had been silent for timing.SilenceTimeout, or replay.Never. Its process must
// have died, or a cut must separate the parties at acceptTime or have just ended.
func (c *Checker) getFirstQueryTime(call *replay.Call, side history.Side, acceptTime time.Duration) time.Duration {
	queryTime, earliestSilenceTime := replay.Never, call.Times[replay.Ring]
	if hasConnected(call) {
		earliestSilenceTime = call.Times[replay.Outcome]
	}
	if deathTime := c.getDeathTime(call, side); deathTime != replay.Never {
		queryTime = max(deathTime, earliestSilenceTime) + timing.SilenceTimeout
	}
	for _, cut := range c.state.Cuts {
		silenceTime := max(cut.StartTime, earliestSilenceTime) + timing.SilenceTimeout
		if silenceTime <= cut.EndTime && cut.EndTime >= acceptTime-timing.SilentProbeInterval && c.state.CrossesBorder(call, cut.Region, acceptTime) {
			queryTime = min(queryTime, silenceTime)
		}
	}
	return queryTime
}

// getDeathTime returns when the process at side lost power or was killed without having left call, or replay.Never.
func (c *Checker) getDeathTime(call *replay.Call, side history.Side) time.Duration {
	endStep, id, joinTime := replay.GetEndStep(side), call.Phones[side], call.Times[replay.Start]
	if side == history.Callee {
		joinTime = call.Times[replay.Ring] // An earlier kill has ended another process.
	}
	killTimes := c.reports.killTimes[id]
	switch index, _ := slices.BinarySearch(killTimes, joinTime); {
	case call.EndReasons[side] == history.ReasonPowerOff:
		return call.Times[endStep]
	case call.Has(endStep):
		return replay.Never
	case index < len(killTimes):
		return killTimes[index]
	default:
		return c.state.GetPhone(id).PowerOffTime
	}
}
