package sipgateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
)

func TestAttemptThatEndsWithTheGatewaysLoginGets503(t *testing.T) {
	for _, reason := range []client.Reason{client.ReasonUnavailable, client.ReasonDenied, client.ReasonSuperseded, client.ReasonLoggedOut, client.ReasonPowerOff} {
		require.Equal(t, statusServiceUnavailable, getResultStatus(client.Result{Outcome: client.OutcomeRejected, Reason: reason}), reason)
	}
	require.Equal(t, statusUnavailable, getResultStatus(client.Result{Outcome: client.OutcomeTimedOut, Reason: client.ReasonGone}))
}
