package main

import (
	"encoding/base64"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// runWithFile runs `mist phone` on the profile in directory, with the path of a file of contents as the last argument.
func runWithFile(t *testing.T, directory, contents string, arguments ...string) error {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(slices.Concat([]string{"phone", "--profile", directory}, arguments, []string{path}))
	return root.Execute()
}

func createTestProfile(t *testing.T) (directory string) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "profile")
	_, err := client.CreateProfile(directory)
	require.NoError(t, err)
	return directory
}

func TestPassphraseFileInAnotherEncodingLocksNobodyOut(t *testing.T) {
	directory := createTestProfile(t)
	if err := runWithFile(t, directory, "v\xe9lo for\xeat ch\xe2teau\r\n", "encrypt", "--passphrase-file"); err != nil {
		require.ErrorContains(t, err, "UTF-8")
		return
	}
	require.NoError(t, runWithFile(t, directory, "vélo forêt château\n", "address", "--passphrase-file"), "the same words in UTF-8 do not open the profile")
}

func TestPortalLinkIsInstalledFromAMailInBase64(t *testing.T) {
	link, err := portallink.Sign(topology.NewSigner(pki.GenerateKey()), &portallink.Contents{
		Set: 1, Region: portallink.RegionName{ID: 1, Name: "de"}, Portals: []portallink.Portal{{ID: 1, Host: "www.example.org"}},
	})
	require.NoError(t, err)
	mail := "MIME-Version: 1.0\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Transfer-Encoding: base64\r\n\r\n" +
		base64.StdEncoding.EncodeToString([]byte(link.Format())) + "\r\n"
	require.NoError(t, runWithFile(t, createTestProfile(t), mail, "install"))
}

func TestPassphraseThatAnEarlierReleaseAcceptedStillOpensItsProfile(t *testing.T) {
	const passphrase = "v\xe9lo"
	directory := filepath.Join(t.TempDir(), "profile")
	_, err := client.CreateProfileWith(client.ProfileOptions{Directory: directory, Secret: client.Secret{Passphrase: passphrase}})
	require.NoError(t, err)
	require.NoError(t, runWithFile(t, directory, passphrase, "address", "--passphrase-file"))
	require.ErrorContains(t, runWithFile(t, filepath.Join(t.TempDir(), "new"), passphrase, "create", "--passphrase-file"), "UTF-8")
}

func FuzzDecodeMail(f *testing.F) {
	const multipartMail = "Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\nplain\r\n--b\r\nContent-Transfer-Encoding: BASE64\r\n\r\nbGlu\r\naw==\r\n--b--\r\n"
	require.Equal(f, "plain\nlink\nmultipart/mixed; boundary=b\n", string(decodeMail([]byte(multipartMail))))
	f.Add([]byte(multipartMail))
	f.Fuzz(func(t *testing.T, contents []byte) {
		require.LessOrEqual(t, len(decodeMail(contents)), 4*len(contents))
	})
}
