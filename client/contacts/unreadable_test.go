package contacts

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
)

func TestBlockByAnotherStoreHoldsWhileTheBookIsUnreadable(t *testing.T) {
	address, _ := parseAddresses(t)
	profile := createProfile(t)
	screener, err := Open(profile)
	require.NoError(t, err)
	editor, err := Open(profile)
	require.NoError(t, err)
	require.NoError(t, editor.Edit(func(book *Book) error { return book.SetBlocked(address, true) }))
	require.NoError(t, os.WriteFile(editor.getPath(), []byte("{"), 0o600))
	require.Equal(t, client.VerdictDefer, screener.ScreenCall(client.Peer{Address: address}))
	require.NoError(t, client.WipeProfile(client.ProfileOptions{Directory: profile.GetDirectory()}))
	require.Equal(t, client.VerdictDefer, screener.ScreenCall(client.Peer{Address: address}))
}
