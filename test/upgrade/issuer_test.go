package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestCodesKeepTheirStateAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"b33afc4", "569f4cb", "42c8ca2a"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			binary, _ := buildRelease(t, release)
			d := newDeployment(t, binary)
			_, unused, _ := d.createServices()
			spent, canceled := strings.Fields(d.runMist("issuer", "invite", "Erin"))[0], strings.Fields(d.runMist("issuer", "invite", "Frank"))[0]
			d.stopServers()
			markerPaths, err := filepath.Glob(d.getPath("issuer.db.commit-*"))
			require.NoError(t, err)
			snapshot := d.readFile("issuer.db")
			d.startServers()
			d.logIn("erin", "--bootstrap", d.getPath("bootstrap.pem"), "--invitation", spent).Stop()
			d.runMist("issuer", "cancel", canceled)

			d.upgradeServers(clustertest.BuildBinary(t), 2)
			for _, code := range []string{spent, canceled} {
				d.startPhone("mallory", "--bootstrap", d.getPath("bootstrap.pem"), "--invitation", code).WaitForLine("refused the invitation code")
				require.NoError(t, os.RemoveAll(d.getPath("mallory")))
			}
			d.logIn("dave", "--bootstrap", d.getPath("bootstrap.pem"), "--invitation", unused).Stop()
			d.logIn("erin").Stop()

			// A block-level snapshot from before both codes ended also restores the marker, if the release has one.
			d.stopServers()
			currentPaths, err := filepath.Glob(d.getPath("issuer.db.commit-*"))
			require.NoError(t, err)
			if len(markerPaths) > 0 {
				require.NoError(t, os.Rename(currentPaths[0], markerPaths[0]))
			} else {
				require.NoError(t, os.Remove(currentPaths[0]))
			}
			d.writeFile("issuer.db", snapshot)
			d.startServers()
			var issuer *localphonetest.Process
			for index, arguments := range d.servers {
				if arguments[0] == "issuer" {
					issuer = d.processes[index]
				}
			}
			require.Equal(t, 1, issuer.Wait(time.Minute))
			require.Contains(t, issuer.GetOutput(), "the lighthouses know a transaction that the file lacks")
		})
	}
}
