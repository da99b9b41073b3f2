package console_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestBlockWithoutAPeerBlocksTheLastCaller(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	bobProfile := localphonetest.NewProfile(t, network, "Bob")
	alice, bob := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice")), startOnlinePhone(t, bobProfile)
	mallory := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Mallory"))
	alice.send("call", object{"peer": bob.address})
	bob.expect("incoming", nil)
	bob.send("answer", nil)
	alice.expect("connected", nil)
	mallory.send("call", object{"peer": bob.address})
	bob.expect("missed", object{"address": mallory.address})
	alice.send("hangup", nil)
	bob.expect("ended", nil)
	bob.send("block", nil)
	bob.expect("ok", object{"command": "block", "address": mallory.address})
	bob.send("contacts", nil)
	book := fmt.Sprint(bob.expect("contacts", nil)["book"])
	require.NotContains(t, book, alice.address, "the earlier caller is blocked")
	require.Contains(t, book, mallory.address)
}

func TestWipeReportsOnlyAPhoneThatHasExitedAsStopped(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	directory := localphonetest.NewProfile(t, network, "Alice").GetDirectory()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	phone := exec.CommandContext(ctx, clustertest.BuildBinary(t), "phone", "--profile", directory)
	phone.Stdout = writer
	input, err := phone.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, phone.Start())
	require.NoError(t, writer.Close())
	exited := make(chan struct{})
	go func() { _ = phone.Wait(); close(exited) }()
	defer func() { _ = phone.Process.Kill(); <-exited }()

	// The reply repeats the ID, which exceeds the pipe's capacity. The test reads only its start.
	_, err = fmt.Fprintf(input, `{"command":"status","id":"%s"}`+"\n", strings.Repeat("~", 120_000))
	require.NoError(t, err)
	_, err = bufio.NewReader(reader).ReadString('~')
	require.NoError(t, err)
	output, _ := exec.CommandContext(ctx, clustertest.BuildBinary(t), "phone", "--profile", directory, "wipe", "--yes").CombinedOutput()
	require.Contains(t, string(output), "Stopped the running phone")
	select {
	case <-exited:
	case <-time.After(time.Second):
		require.Fail(t, "the stopped phone still runs")
	}
}

func TestWipeDoesNotReportAnApplicationAsStopped(t *testing.T) {
	t.Parallel()
	profile := localphonetest.NewProfile(t, clustertest.Start(t, cluster.Options{}), "Alice")
	phone, err := client.Start(profile, client.Options{})
	require.NoError(t, err)
	defer phone.Close()
	require.Contains(t, runMist(t, 0, "", "phone", "--profile", profile.GetDirectory(), "wipe", "--yes"), "may have the key in memory")
}
