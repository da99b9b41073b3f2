package sipgateway

import (
	"context"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// operatorNotices explain the states that an operator has not chosen.
var operatorNotices = map[client.OperatorReason]string{
	client.OperatorUnanswered: "The hotline's calls are paused, because three in a row were not answered. " +
		"To take calls again, stop the gateway, type sign-in in mist phone, and start the gateway.",
	client.OperatorNotListed: "You are signed out of the hotline, because it does not list you as an operator.",
}

// reportOperatorState tells the log and the softphones when the hotline's calls stop, and again at each start of the gateway.
func (g *Gateway) reportOperatorState(ctx context.Context) {
	for previous := client.OperatorReason(""); ctx.Err() == nil; {
		status, changed := g.phone.GetStatus()
		if notice, exists := operatorNotices[status.Operator.Reason]; exists && status.Operator.Reason != previous {
			g.config.Logger.Warn(notice)
			select {
			case g.reports <- &report{time: time.Now(), summary: notice}:
			case <-ctx.Done():
			}
		}
		previous = status.Operator.Reason
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// restoreOperator tells the hotline when the softphone of a skipped operator has returned.
func (g *Gateway) restoreOperator(ctx context.Context) {
	for ctx.Err() == nil {
		status, changed := g.phone.GetStatus()
		if !status.Operator.IsRingerSilent || status.Operator.State != client.OperatorAvailable {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		if operator, hasReturned := g.waitForSoftphoneReturn(ctx); hasReturned {
			_ = g.phone.SetOperatorState(ctx, operator.Hotline, operator.State) // The phone keeps trying, and its status has a refusal.
		}
	}
}

// waitForSoftphoneReturn probes for as long as the hotline skips an available operator. A proxy may respond for a softphone
// that is down, so a response counts only after a probe without one, or after timing.SIPReportRetryInterval.
func (g *Gateway) waitForSoftphoneReturn(ctx context.Context) (operator client.OperatorStatus, hasReturned bool) {
	retryTime := time.Now().Add(timing.SIPReportRetryInterval)
	for ctx.Err() == nil {
		hasResponse := g.probeSoftphones(ctx)
		status, _ := g.phone.GetStatus()
		switch operator = status.Operator; {
		case !operator.IsRingerSilent || operator.State != client.OperatorAvailable:
			return operator, false
		case !hasResponse:
			retryTime = time.Time{}
		case time.Now().After(retryTime):
			return operator, true
		}
		select {
		case <-time.After(timing.SIPProbeInterval):
		case <-ctx.Done():
		}
	}
	return operator, false
}
