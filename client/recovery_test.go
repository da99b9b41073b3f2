package client_test

import (
	"context"
	"errors"
	"flag"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

func waitForState(t *testing.T, phone localphonetest.Member, state client.State) {
	t.Helper()
	waitForStatus(t, phone.Phone, func(status client.Status) bool { return status.State == state })
}

func TestPhonesLeaveARegionWithoutRelays(t *testing.T) {
	t.Parallel()
	network, _ := startRegions(t, 2)
	phones := make([]localphonetest.Member, 8)
	for index := range phones {
		phones[index] = localphonetest.LogIn(t, network, "Bob", client.Options{})
	}
	region := getStatus(phones[0]).Region
	phones = slices.DeleteFunc(phones, func(phone localphonetest.Member) bool { return getStatus(phone).Region != region })
	isElsewhere := func(relay *cluster.Router) bool { return relay.GroupName != region }
	relays := network.ListRouters(topology.Relay)
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{Region: relays[slices.IndexFunc(relays, isElsewhere)].GroupName})
	startTime := time.Now()
	network.Kill(slices.DeleteFunc(relays, isElsewhere)...)
	waitForState(t, phones[0], client.StateReconnecting)
	for _, phone := range phones {
		waitForStatus(t, phone.Phone, func(status client.Status) bool { return status.State == client.StateOnline && status.Region != region })
		completeCall(t, alice, phone, 10)
	}
	t.Logf("all %d phones of the region had rung %s after its relays were killed", len(phones), time.Since(startTime))
}

func TestRollingRestartOfTwoPortalsMissesNoCall(t *testing.T) {
	t.Parallel()
	network, _ := startRegions(t, 1)
	phones := make([]localphonetest.Member, 8)
	for index := range phones {
		phones[index] = localphonetest.LogIn(t, network, "Bob", client.Options{})
	}
	restarted := runInBackground(localphonetest.NewContext(t), func(ctx context.Context) (err error) {
		for _, portal := range network.ListRouters(topology.Portal) {
			network.Drain(portal)
			err = errors.Join(err, network.Restart(portal), network.WaitUntilReady(ctx, portal))
		}
		return err
	})
	var longest time.Duration
	callCount, ticker := 0, time.Tick(200*time.Millisecond) // This rate is within a caller's quota.
	for remainingCount := len(phones); remainingCount > 0; remainingCount -= len(restarted) {
		startTime := <-ticker
		completeCall(t, phones[callCount%len(phones)], phones[(callCount+3)%len(phones)], 10)
		callCount, longest = callCount+1, max(longest, time.Since(startTime))
	}
	require.NoError(t, <-restarted)
	t.Logf("%d calls; the slowest took %s, and one that rings after %s is missed", callCount, longest, report.RingDeadline)
}

func TestPhoneReturnsToUDP(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	link.setFilter(dropAll)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", link.getOptions())
	outgoing, incoming := connectCall(t, alice, bob, 10)
	link.setFilter(passProbes)
	waitForTransport(t, bob.Phone, "udp4")
	waitForTransport(t, bob.Phone, "websocket")
	link.filter.Store(nil)
	require.Eventually(t, bob.HasReturnedToUDP, localphonetest.Timeout, 10*time.Millisecond)
	updateDescription(t, incoming, outgoing)
	hangUp(t, outgoing, incoming)
	require.Equal(t, "udp4", getStatus(bob).Transport)
}

func TestPhoneNoticesAResumeFromSuspend(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", link.getOptions())
	socketCount := link.socketCount.Load()
	_, changed := bob.GetStatus()
	bob.SimulateSuspend(time.Hour)
	localphonetest.Receive(t, changed)
	require.Greater(t, link.socketCount.Load(), socketCount)
	waitForState(t, bob, client.StateOnline)
	completeCall(t, alice, bob, 10)
}

var runsDataLoss = flag.Bool("data-loss", false, "run TestPhonesReturnAfterTheirGroupLosesAllDisks with the compiled intervals, which takes up to 15 minutes")

// Without -data-loss the test runs itself in a build whose phones send a refresh with every keepalive. The scenario
// TestPhonesReturnInTimeDespiteALostRefresh covers the real intervals in virtual time.
func TestPhonesReturnAfterTheirGroupLosesAllDisks(t *testing.T) {
	t.Parallel()
	if !*runsDataLoss {
		clustertest.SkipIfShort(t)
		overlay := overlaytest.Write(t, []overlaytest.Patch{
			{Package: "timing", Constant: "BindingRefreshInterval", Statement: "time.Second + 0*"},
			{Package: "timing", Constant: "BindingRecoveryTime", Statement: "2*(BindingRefreshInterval+MaxKeepaliveInterval) + 0*"},
		})
		output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-v", "-overlay", overlay, ".", "-run", "^"+t.Name()+"$", "-data-loss").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "the phone rang")
		return
	}
	network, _ := startRegions(t, 1)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	startTime := time.Now()
	restart, err := network.Inject(cluster.ActionWipe, network.ListRouters(topology.Lighthouse)...)
	require.NoError(t, err)
	require.NoError(t, restart())
	for len(bob.Incoming()) == 0 {
		require.Less(t, time.Since(startTime), timing.BindingRecoveryTime)
		localphonetest.Receive(t, dial(t, alice, bob, client.DialOptions{Timeout: 5 * time.Second}).Done())
	}
	t.Logf("the phone rang %s after the loss", time.Since(startTime))
}
