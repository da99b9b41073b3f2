package client_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// Close renews the tenure because no lighthouse gets its hang-up.
func TestLoginRingsForAWaitingCallAfterACloseThatRenewedTheTenure(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	connectCall(t, localphonetest.LogIn(t, f.network, "Carol", client.Options{}), f.callee, 10)
	f.link.setFilter(dropHangups)
	f.restartCallee(t)
	require.Contains(t, readStateFile(t, f.callee), `"ends"`)
	f.link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) { return 0, true })
	f.dialCallee(t)
	time.Sleep(time.Second) // The attempt must precede the login.
	require.NoError(t, f.callee.Login(ctx))
	require.Equal(t, f.caller.GetAddress(), localphonetest.Receive(t, f.callee.Incoming()).GetPeer().Address)
}
