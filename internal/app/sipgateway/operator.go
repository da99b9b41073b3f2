package sipgateway

import (
	"context"
	"time"

	"github.com/vanterra/mist/client"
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
