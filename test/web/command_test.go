package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/clustertest"
)

// runMist returns the standard output, and an error that has the standard error.
func runMist(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	command.Dir, command.Stderr = t.TempDir(), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &stderr)
	}
	return string(output), err
}

// TestInvitedListJoinsAndCallsAPageThatUsesThePackage takes its links from `mist issuer invite`.
func TestInvitedListJoinsAndCallsAPageThatUsesThePackage(t *testing.T) {
	t.Parallel()
	n, directory := startNetwork(t, networkOptions{}), t.TempDir()
	listPath, sheetPath := filepath.Join(directory, "names.txt"), filepath.Join(directory, "sheet.html")
	require.NoError(t, os.WriteFile(listPath, []byte("Alice\nBob\n"), 0o600))
	invite := slices.Concat([]string{"issuer", "invite", "--file", listPath, "--qr-sheet", sheetPath}, n.GetIssuerFlags())
	_, err := runMist(t, invite...)
	require.ErrorContains(t, err, "--qr-sheet needs --web-url")
	invite = append(invite, "--web-url", string(n.site))
	output, err := runMist(t, invite...)
	require.NoError(t, err)
	rows := strings.Split(output, "\n")
	aliceLink, bobCode := strings.Split(rows[0], "\t")[3], strings.Split(rows[1], "\t")[0]
	_, err = runMist(t, invite...)
	require.ErrorContains(t, err, "may hold unused invitations")
	sheet, err := os.ReadFile(sheetPath)
	require.NoError(t, err)
	require.Contains(t, string(sheet), aliceLink)
	alice := n.startBrowser(aliceFrequency).openPage(aliceLink)
	alice.click("#join")

	_, err = runMist(t, "web", "package", "--source", string(findSource(t)), "--output", filepath.Join(directory, "mist"))
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(directory, "mist/src/index.ts"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "index.html"), []byte("<audio autoplay></audio>"), 0o600))
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata")))
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	t.Cleanup(server.Close)
	bootstrap, err := os.ReadFile(n.GetBootstrapPath())
	require.NoError(t, err)
	bob := n.startBrowser(bobFrequency, chromedp.Flag("autoplay-policy", "no-user-gesture-required")).openPage(server.URL)
	bob.waitFor("audio")
	address := evaluate[string](bob.target, `import("./example.js").then(({ answerCalls }) => answerCalls(%s, %s))`, string(bootstrap), bobCode)

	alice.waitForStatus("statusOnline")
	alice.addContact(address, "Bob")
	alice.click(".dial")
	alice.waitForTone(bobFrequency)
	bob.waitForTone(aliceFrequency)
}
