package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestRouterServesAndStopsWithBlockedLog(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{})
	portal := network.ListRouters(topology.Portal)[0]
	network.Kill(portal)
	reader, log, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer log.Close()
	capacity, err := unix.FcntlInt(log.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = log.Write(make([]byte, capacity))
	require.NoError(t, err)

	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "router", "--config", portal.GetConfigPath())
	command.Stderr = log
	require.NoError(t, command.Start())
	exit := make(chan error, 1)
	go func() { exit <- command.Wait() }()
	require.Eventually(t, func() bool {
		report, err := portal.FetchStatus(t.Context())
		return err == nil && report.Ready
	}, localphonetest.Timeout, 50*time.Millisecond)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, localphonetest.Receive(t, exit))
}

func TestPhoneHangsUpWhenItsTerminalCloses(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{})
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	// The test itself may run under nohup, whose ignored signal a child process inherits.
	alice := localphonetest.StartProcess(t, "env", "--default-signal=HUP", clustertest.BuildBinary(t),
		"phone", "--profile", localphonetest.NewProfile(t, network, "Alice").GetDirectory())
	alice.WaitForLine(`"online"`)
	alice.WriteLine(`{"command":"call","peer":"` + bob.GetAddress().String() + `"}`)
	call := localphonetest.Receive(t, bob.Incoming())
	require.NoError(t, call.Answer(localphonetest.NewContext(t), nil))
	alice.SendSignal(syscall.SIGHUP)
	require.Zero(t, alice.Wait(localphonetest.Timeout))
	localphonetest.Receive(t, call.Done())
}

func TestPhoneHangsUpWithBlockedOrClosedOutput(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{})
	for name, expectedExitCode := range map[string]int{"blocked": 0, "closed": exitFailure, "read after the end of the input": 0} {
		t.Run(name, func(t *testing.T) {
			bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
			reader, output, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer output.Close()
			command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "phone", "--profile", localphonetest.NewProfile(t, network, "Alice").GetDirectory())
			commands, input, err := os.Pipe()
			require.NoError(t, err)
			defer commands.Close()
			defer input.Close()
			command.Stdin, command.Stdout = commands, output
			require.NoError(t, command.Start())
			exit := make(chan error, 1)
			go func() { exit <- command.Wait() }()
			_, err = fmt.Fprintf(input, `{"command":"call","peer":"%s"}`+"\n", bob.GetAddress())
			require.NoError(t, err)
			call := localphonetest.Receive(t, bob.Incoming())
			require.NoError(t, call.Answer(localphonetest.NewContext(t), nil))

			if name == "closed" {
				require.NoError(t, reader.Close())
				_, _ = fmt.Fprintln(input, `{"command":"status"}`) // An earlier event may have ended the phone.
			} else {
				// The phone reads a command only after it has written the previous reply, and these exceed both pipes.
				require.NoError(t, input.SetWriteDeadline(time.Now().Add(2*time.Second)))
				line := []byte(`{"command":"status"}` + "\n")
				commandCount := 0
				for { // A write of one line is atomic.
					if _, err = input.Write(line); err != nil {
						break
					}
					commandCount++
				}
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
				require.Less(t, commandCount, 50_000)
				if name == "blocked" {
					require.NoError(t, command.Process.Signal(syscall.SIGTERM))
				} else {
					require.NoError(t, input.Close())
					require.NoError(t, output.Close())
					require.NoError(t, reader.SetReadDeadline(time.Now().Add(localphonetest.Timeout)))
					events, err := io.ReadAll(reader)
					require.NoError(t, err)
					require.Equal(t, commandCount, bytes.Count(events, []byte(`"event":"ok","command":"status"`)))
				}
			}
			_ = localphonetest.Receive(t, exit)
			require.Equal(t, expectedExitCode, command.ProcessState.ExitCode())
			localphonetest.Receive(t, call.Done())
		})
	}
}

func TestSignalEndsAReadOfStandardInput(t *testing.T) {
	for _, arguments := range [][]string{
		{"phone", "--profile", "profile", "import", "-"},
		{"phone", "--profile", "profile", "--passphrase-file", "/dev/stdin", "address"},
		{"phone", "--profile", "profile", "import", "/dev/stdin"},
		{"authority", "revoke-member", "--file", "-"},
		{"authority", "revoke-member", "--file", "/dev/stdin"},
	} {
		t.Run(fmt.Sprint(arguments), func(t *testing.T) {
			reader, input, err := os.Pipe()
			require.NoError(t, err)
			defer input.Close()
			capacity, err := unix.FcntlInt(input.Fd(), unix.F_GETPIPE_SZ, 0)
			require.NoError(t, err)
			command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
			command.Dir, command.Stdin = t.TempDir(), reader
			require.NoError(t, command.Start())
			require.NoError(t, reader.Close())
			_, err = input.Write(bytes.Repeat([]byte("\n"), capacity+1)) // It returns once the command reads.
			require.NoError(t, err)
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			exit := make(chan error, 1)
			go func() { exit <- command.Wait() }()
			require.Error(t, localphonetest.Receive(t, exit))
			require.NoDirExists(t, filepath.Join(command.Dir, "profile"))
		})
	}
}
