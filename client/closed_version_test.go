package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// Close renews the tenure after an attempt that has timed out.
func TestLoginRingsForAWaitingCallAfterACloseThatRenewedTheTenure(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	// This attempt may ring until after the restart, so it must not occupy the only call of f.caller.
	carol := localphonetest.LogIn(t, f.network, "Carol", client.Options{})
	unanswered, err := f.callee.Dial(ctx, carol.GetAddress(), nil, client.DialOptions{Timeout: 500 * time.Millisecond})
	require.NoError(t, err)
	localphonetest.Receive(t, unanswered.Done())
	f.restartCallee(t)
	f.dialCallee(t)
	time.Sleep(time.Second) // The attempt must precede the login.
	require.NoError(t, f.callee.Login(ctx))
	require.Equal(t, f.caller.GetAddress(), localphonetest.Receive(t, f.callee.Incoming()).GetPeer().Address)
}
