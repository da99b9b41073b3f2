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

func TestCallOfASuspendedPhoneThatSearchesForAPortalCanBeCancelled(t *testing.T) {
	t.Parallel()
	service := pushtest.Start(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	alice, bob := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice")), localphonetest.NewProfile(t, network, "Bob")
	alice.send("vapid-key", nil)
	issued := service.Subscribe(fmt.Sprint(alice.expect("vapid_key", nil)["key"]))
	alice.run("suspend", object{"endpoint": issued.Endpoint, "p256dh": issued.PublicKey, "auth": issued.AuthSecret})
	network.Kill(network.ListRouters(topology.Portal)...)
	alice.run("roam", nil) // The wake cannot use its saved route.
	alice.send("call", object{"peer": bob.GetAddress().String()})
	alice.send("hangup", nil)
	hasSucceeded := func() bool { return strings.Contains(alice.GetOutput(), `"event":"ok","command":"hangup"`) }
	require.Eventually(t, hasSucceeded, 2*time.Second, 10*time.Millisecond, "hangup has not succeeded")
}
