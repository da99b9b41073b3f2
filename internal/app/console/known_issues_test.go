package console_test

import (
	"testing"
	"time"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestQuitDoesNotWaitForALighthouseGroupThatIsDown(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "has not exited", func(t *testing.T) {
		network := clustertest.Start(t, cluster.Options{})
		profile := localphonetest.NewProfile(t, network, "Alice")
		network.Kill(network.ListRouters(topology.Lighthouse)...)
		alice := startPhone(t, profile.GetDirectory())
		alice.send("quit", nil)
		alice.Wait(4 * time.Second) // The manual promises 3 s.
	})
}
