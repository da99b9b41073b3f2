package console_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestScriptFailsIfALogoutOrASignalInterruptsItsTakeover(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	loggingOut, terminated := localphonetest.NewProfile(t, network, "Alice"), localphonetest.NewProfile(t, network, "Bob")
	network.Kill(network.ListRouters(topology.Lighthouse)...)

	bob := startPhone(t, terminated.GetDirectory(), "--login")
	bob.WaitForLine(`"state":"logging_in"`)
	bob.SendSignal(syscall.SIGTERM)
	require.Equal(t, 1, bob.Wait(localphonetest.Timeout))

	alice := startPhone(t, loggingOut.GetDirectory(), "--login")
	alice.send("logout", nil)
	alice.send("quit", nil)
	require.Contains(t, alice.expect("error", object{"command": "logout"})["message"], "has not acknowledged the logout")
	require.Equal(t, 1, alice.Wait(localphonetest.Timeout))
	require.Contains(t, alice.GetOutput(), "another device may still receive the calls")
}

func TestLoginAfterAnInterruptedTakeoverRestoresTheExitStatus(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	profile, portals := localphonetest.NewProfile(t, network, "Alice"), network.ListRouters(topology.Portal)
	network.Pause(portals...)
	alice := startPhone(t, profile.GetDirectory(), "--login")
	alice.WaitForLine(`"reason":"unreachable"`)
	alice.send("logout", nil)
	alice.WaitForLine(`"state":"(logging_out|offline)"`)
	network.Resume(portals...)
	alice.run("login", nil)
	alice.send("quit", nil)
	require.Zero(t, alice.Wait(localphonetest.Timeout))
}
