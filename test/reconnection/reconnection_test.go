// Package reconnection loads one pair of portals with SDK phones that have only WebSocket:
//
//	go test ./test/reconnection -v -count=1 -run Restart -phones 8000
//	go test ./test/reconnection -v -count=1 -run Renewed -phones 16000 -calls 200 -duration 60s -limit 2s
package reconnection

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sourceaddress"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const (
	// phonesPerProcess keeps each process within a limit of 20,000 descriptors.
	phonesPerProcess = 2000
	// concurrency bounds the logins, and then the calls, that one process has in progress.
	concurrency = 16
	timeout     = 5 * time.Minute
)

var (
	phoneCount  = flag.Int("phones", 40, "number of phones")
	clusterPath = flag.String("cluster", "", "run only phones, on the cluster in this directory")
)

func TestWebSocketPhonesReturnAfterBothPortalsRestart(t *testing.T) {
	if *clusterPath != "" {
		ringAllPhones(t, logInPhones(t))
		return
	}
	network := clustertest.Start(t, cluster.Options{})
	portals := network.ListRouters(topology.Portal)
	input, outputs := startPhoneProcesses(t, network)

	start := time.Now()
	network.Kill(portals...)
	require.NoError(t, network.Restart(portals...))
	for _, portal := range portals {
		require.Eventually(t, func() bool {
			report, err := portal.FetchStatus(t.Context())
			return err == nil && int(report.Metrics["mist_attachments"]) >= *phoneCount
		}, timeout, 100*time.Millisecond)
	}
	t.Logf("both portals had %d attachments after %.1f s", *phoneCount, time.Since(start).Seconds())
	_, err := fmt.Fprintln(input)
	require.NoError(t, err)
	requireLines(t, outputs, "rung\n")
	t.Logf("every phone had rung after %.1f s", time.Since(start).Seconds())
}

// startPhoneProcesses runs the test t in processes that share the phones, and returns once those are online.
func startPhoneProcesses(t *testing.T, network *cluster.Cluster) (input io.Writer, outputs []*bufio.Reader) {
	var inputs []io.Writer
	for remaining := *phoneCount; remaining > 0; remaining -= phonesPerProcess {
		count := min(remaining, phonesPerProcess)
		command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "-cluster", network.Path, "-phones", strconv.Itoa(count),
			"-calls", fmt.Sprint(*callRate*float64(count)/float64(*phoneCount)), "-duration", callDuration.String(), "-limit", ringLimit.String())
		command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), os.Stderr
		input, _ := command.StdinPipe()
		output, _ := command.StdoutPipe()
		require.NoError(t, command.Start())
		t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
		inputs, outputs = append(inputs, input), append(outputs, bufio.NewReader(output))
	}
	requireLines(t, outputs, "online\n")
	return io.MultiWriter(inputs...), outputs
}

func requireLines(t *testing.T, outputs []*bufio.Reader, expected string) {
	t.Helper()
	for _, output := range outputs {
		if line, _ := output.ReadString('\n'); line != expected {
			rest, _ := io.ReadAll(output)
			require.FailNow(t, "a process of phones failed", "%s%s", line, rest)
		}
	}
}

// logInPhones returns the online phones of this process after a line on standard input.
func logInPhones(t *testing.T) []localphonetest.Member {
	manifest, err := cluster.Open(*clusterPath)
	require.NoError(t, err)
	members := make([]localphonetest.Member, *phoneCount)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range members {
		options, address := client.Options{MaxCalls: 2}, localphone.DrawLoopbackAddress()
		sourceaddress.BindSockets(&options, func() netip.Addr { return address })
		options.ListenPacket = func() (net.PacketConn, error) { return nil, os.ErrPermission }
		profile := localphonetest.NewProfile(t, &cluster.Cluster{Manifest: manifest}, "Member")
		members[index] = localphonetest.Member{Phone: localphonetest.StartPhone(t, profile, options), Profile: profile}
		group.Go(func() error { return members[index].Login(localphonetest.NewContext(t)) })
	}
	require.NoError(t, group.Wait())
	fmt.Println("online")
	_, err = bufio.NewReader(os.Stdin).ReadString('\n')
	require.NoError(t, err)
	return members
}

// ringAllPhones has each of members called by another.
func ringAllPhones(t *testing.T, members []localphonetest.Member) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index, callee := range members {
		group.Go(func() error { return ringPhone(localphonetest.NewContext(t), members[(index+1)%len(members)], callee) })
	}
	require.NoError(t, group.Wait())
	fmt.Println("rung")
}

// ringPhone dials until the callee rings, since a network that is recovering may answer busy.
func ringPhone(ctx context.Context, caller, callee localphonetest.Member) error {
	for redial := time.Tick(250 * time.Millisecond); ctx.Err() == nil; <-redial {
		call, err := caller.Dial(ctx, callee.GetAddress(), nil, client.DialOptions{})
		if err != nil {
			continue
		}
		select {
		case incoming := <-callee.Incoming():
			return incoming.Reject()
		case <-call.Done():
		}
	}
	return fmt.Errorf("%s did not ring: %w", callee.GetAddress(), ctx.Err())
}
