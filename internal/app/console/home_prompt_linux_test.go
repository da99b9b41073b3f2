package console_test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestTerminalAsksAboutAnOfferedHome(t *testing.T) {
	t.Parallel()
	network := localphonetest.StartHomeNetwork(t)
	for answer, isRegional := range map[string]bool{"Y": true, "": false} {
		master, slave := console.OpenPseudoTerminalPair(t)
		command := exec.CommandContext(localphonetest.NewContext(t), clustertest.BuildBinary(t), "phone", "--profile", t.TempDir(), "--no-encryption",
			"--bootstrap", network.GetBootstrapPath(), "--invitation", network.CreateOffer(t, "Amara"))
		command.Stdin, command.Stdout, command.Stderr = slave, slave, slave
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
		require.NoError(t, command.Start())
		require.NoError(t, slave.Close()) // A read then ends with the process.
		reader := bufio.NewReader(master)
		readUntil := func(expected string) (text string) {
			for !strings.HasSuffix(text, expected) {
				character, _, err := reader.ReadRune()
				require.NoError(t, err, text)
				text += string(character)
			}
			return text
		}
		require.Contains(t, readUntil("[y/N] "), "can find out where you are")
		for _, line := range []string{"maybe", answer} {
			_, err := master.WriteString(line + "\r")
			require.NoError(t, err)
			if line != answer {
				readUntil("[y/N] ")
			}
		}
		require.Equal(t, isRegional, strings.Contains(readUntil(`Type "help"`), "Your address is mist1r1_"))
		require.NoError(t, command.Process.Signal(os.Interrupt))
		_ = command.Wait() // The exit code of an interrupt is not under test.
	}
}
