package console_test

import (
	"testing"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestPendingCommandGetsItsReplyAfterQuit(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	alice, bob := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice")), startOnlinePhone(t, localphonetest.NewProfile(t, network, "Bob"))
	alice.run("call", object{"peer": bob.address})
	bob.expect("incoming", nil)
	network.Kill(network.ListRouters(topology.Portal)...)
	bob.send("answer", object{"id": "pending"})
	bob.run("quit", nil)
	bob.expect("error", object{"id": "pending"})
}
