package blocking

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// listFilesWith returns the files below root that hold the key, secret path or URL of portal, or link, also inside a PEM block.
func listFilesWith(t *testing.T, root string, link *portallink.Link, portal *portallink.Portal) (paths []string) {
	secrets := [][]byte{portal.PublicKey[:], []byte(topology.DeriveSecretPath(portal.PublicKey)), []byte(portal.Host), []byte(link.Format())}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		contents, _ := os.ReadFile(filepath.Join(root, path)) // A router may have replaced the file.
		for block, rest := pem.Decode(slices.Clone(contents)); block != nil; block, rest = pem.Decode(rest) {
			contents = append(contents, block.Bytes...)
		}
		if slices.ContainsFunc(secrets, func(secret []byte) bool { return bytes.Contains(contents, secret) }) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestNothingRecordsAPortalOrWhoGotIt(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{UnlistedSetCount: 2, HasIssuer: true})
	newInvite := func(arguments ...string) *exec.Cmd {
		arguments = slices.Concat([]string{"issuer", "invite", "--portal-links", network.GetPortalLinksPath()}, network.GetIssuerFlags(), arguments)
		return exec.CommandContext(t.Context(), clustertest.BuildBinary(t), arguments...)
	}
	var names strings.Builder
	for index := range 64 {
		fmt.Fprintln(&names, "Member", index)
	}
	var assignments [2][]portallink.SetID
	var output []byte
	for run := range assignments {
		command := newInvite("--file", "-")
		command.Stdin = strings.NewReader(names.String())
		var err error
		output, err = command.Output()
		require.NoError(t, err)
		for row := range strings.Lines(string(output)) {
			code, link, err := enrollment.ParseInvitation(row)
			require.NoError(t, err)
			require.True(t, strings.HasPrefix(row, code.Format()+"\t"))
			assignments[run] = append(assignments[run], link.Set)
		}
		require.Len(t, assignments[run], 64)
	}
	require.NotEqual(t, assignments[0], assignments[1], "the names or their order determine the sets")

	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	firstRow, otherRows, _ := strings.Cut(string(output), "\n")
	require.NoError(t, client.Enroll(localphonetest.NewContext(t), profile, firstRow, client.Options{}))
	cancel := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{"issuer", "cancel", "--file", "-"}, network.GetIssuerFlags()...)...)
	cancel.Stdin = strings.NewReader(otherRows)
	output, err = cancel.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Canceled codes: 63")

	for _, link := range network.ListPortalLinks() {
		for _, portal := range link.Portals {
			router := network.Routers[slices.IndexFunc(network.Routers, func(router *cluster.Router) bool { return router.ID == portal.ID })]
			paths := listFilesWith(t, network.Path, link, &portal)
			require.Contains(t, paths, filepath.Join(authority.RoutersDirectory, router.Name, "router.bundle"))
			paths = slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(path, router.Name) })
			require.ElementsMatch(t, []string{"authority/authority.json", cluster.TopologyFile, authority.PortalLinksFile}, paths)
		}
	}

	t.Log("invite writes names and portals to no disk")
	diskPath := filepath.Join(filepath.Dir(clustertest.BuildBinary(t)), "invitations")
	file, err := os.Create(diskPath)
	require.NoError(t, err)
	defer func() { _, _ = file.Close(), os.Remove(diskPath) }()
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(diskPath, &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("the checkout is in memory")
	}
	var diagnostics strings.Builder
	toFile, toSheet := newInvite("Alice"), newInvite("Alice", "--qr-sheet", diskPath+".html")
	toFile.Stdout, toFile.Stderr, toSheet.Stderr = file, &diagnostics, &diagnostics
	require.Error(t, toFile.Run())
	require.Error(t, toSheet.Run())
	require.Equal(t, 2, strings.Count(diagnostics.String(), "would record on a disk"), diagnostics.String())
}
