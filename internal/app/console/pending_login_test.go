package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestQuitOfAScriptWaitsForItsTakeover(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	profile, portals := localphonetest.NewProfile(t, network, "Alice"), network.ListRouters(topology.Portal)
	network.Pause(portals...)
	alice := startPhone(t, profile.GetDirectory(), "--login")
	alice.send("quit", nil)
	time.Sleep(2 * time.Second) // The stall outlasts the 1.5 s that quit gives any other login.
	network.Resume(portals...)
	require.Zero(t, alice.Wait(localphonetest.Timeout))
	require.Contains(t, alice.GetOutput(), `"state":"online"`)
}

func TestScriptFailsIfItsTakeoverTimesOut(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	profile := localphonetest.NewProfile(t, network, "Alice")
	network.Kill(network.ListRouters(topology.Lighthouse)...)
	require.Contains(t, runMist(t, 1, "", "phone", "--profile", profile.GetDirectory(), "--login"), "another device may still receive the calls")
}

func TestCallIsHeldDuringTheLoginOfASuspendedPhone(t *testing.T) {
	t.Parallel()
	service := pushtest.Start(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	alice, bob := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice")), localphonetest.NewProfile(t, network, "Bob")
	alice.send("vapid-key", nil)
	issued := service.Subscribe(fmt.Sprint(alice.expect("vapid_key", nil)["key"]))
	alice.run("suspend", object{"endpoint": issued.Endpoint, "p256dh": issued.PublicKey, "auth": issued.AuthSecret})
	network.Kill(network.ListRouters(topology.Portal)...)
	alice.run("roam", nil) // The wake cannot use its saved route.
	alice.send("login", nil)
	alice.WaitForLine(`"reason":"unreachable"`)
	alice.send("call", object{"peer": bob.GetAddress().String()})
	hasCall := func() bool { return strings.Contains(alice.GetOutput(), `"event":"ok","command":"call"`) }
	require.Eventually(t, hasCall, 3*time.Second, 10*time.Millisecond, "Dial has not returned")
	alice.run("hangup", nil)
}
