package console_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestQuitDoesNotWaitForALighthouseGroupThatIsDown(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	profile := localphonetest.NewProfile(t, network, "Alice")
	network.Kill(network.ListRouters(topology.Lighthouse)...)
	alice := startPhone(t, profile.GetDirectory())
	alice.send("quit", nil)
	alice.Wait(4 * time.Second) // The manual promises 3 s.
}

func TestHangupDoesNotWaitForALoginDuringACall(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	bobProfile := localphonetest.NewProfile(t, network, "Bob")
	alice, bob := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice")), startOnlinePhone(t, bobProfile)
	alice.run("call", object{"peer": bobProfile.GetAddress().String()})
	bob.expect("incoming", nil)
	bob.send("answer", nil)
	alice.expect("connected", nil)
	network.Kill(network.ListRouters(topology.Lighthouse)...)
	alice.send("login", nil)
	alice.send("hangup", nil)
	hasSucceeded := func() bool { return strings.Contains(alice.GetOutput(), `"event":"ok","command":"hangup"`) }
	require.Eventually(t, hasSucceeded, 3*time.Second, 10*time.Millisecond, "hangup has not succeeded")
}
