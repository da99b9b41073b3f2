package contacts

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func parseAddresses(tb testing.TB) (first, second client.Address) {
	tb.Helper()
	require.NoError(tb, first.UnmarshalText([]byte("mist1kv2dq26akyd4zf3rd6csp2ywpreavst2intkjh6gzxhk4oifxxekbw2x")))
	require.NoError(tb, second.UnmarshalText([]byte("mist1w3mxwik7hj7dvyrd5oxjwcnv3pm4hkgkylvdvzst4ep7yzp2uci3dczd")))
	return first, second
}

func createProfile(t *testing.T) *client.Profile {
	t.Helper()
	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	return profile
}

func TestOpensVersion1(t *testing.T) {
	contact, blocked := parseAddresses(t)
	profile := createProfile(t)
	require.NoError(t, os.CopyFS(profile.GetDirectory(), os.DirFS("testdata/v1")))
	store, err := Open(profile)
	require.NoError(t, err)
	require.Equal(t, "Zoë K", store.GetBook().FindName(contact))
	require.Equal(t, client.VerdictRing, store.ScreenCall(client.Peer{Address: contact}))
	require.Equal(t, client.VerdictIgnore, store.ScreenCall(client.Peer{Address: blocked}))
	require.Equal(t, client.VerdictIgnore, store.ScreenCall(client.Peer{IsWithheld: true}))
}

func TestScreening(t *testing.T) {
	contact, other := parseAddresses(t)
	blocked := fmt.Sprintf(`, "blocked": [%q]`, other)
	for settings, expected := range map[string]struct{ ringsContact, ringsOther, ringsWithheld bool }{
		``:                                    {true, true, true},
		`, "refuse_withheld": true`:           {true, true, false},
		blocked:                               {true, false, false},
		blocked + `, "accept_withheld": true`: {true, false, true},
		`, "contacts_only": true, "accept_withheld": true`:               {true, false, false},
		fmt.Sprintf(`, "contacts_only": true, "blocked": [%q]`, contact): {false, false, false},
	} {
		book, err := parseBook(fmt.Appendf(nil, `{"version": 1, "contacts": [{"name": "A", "address": %q}]%s}`, contact, settings))
		require.NoError(t, err)
		verdicts := map[bool]client.Verdict{true: client.VerdictRing, false: client.VerdictIgnore}
		require.Equal(t, verdicts[expected.ringsContact], book.ScreenCall(client.Peer{Address: contact}), settings)
		require.Equal(t, verdicts[expected.ringsOther], book.ScreenCall(client.Peer{Address: other}), settings)
		require.Equal(t, verdicts[expected.ringsWithheld], book.ScreenCall(client.Peer{IsWithheld: true}), settings)
		require.Equal(t, settings == "", book.DescribePolicy() == "", settings)
	}
}

func TestNames(t *testing.T) {
	first, second := parseAddresses(t)
	var book Book
	require.NoError(t, book.Add(" Zoë  K ", first))
	resolved, err := book.Resolve("ZOE\u0308 k")
	require.NoError(t, err)
	require.Equal(t, first, resolved)
	require.ErrorContains(t, book.Add("zoë k", second), "another address")
	require.ErrorContains(t, book.Add("a\x1b[2J", second), "control character")
	require.ErrorContains(t, book.Add(strings.Repeat("a", 97), second), "1 to 96")

	require.NoError(t, book.Add(first.String(), second))
	resolved, err = book.Resolve(first.String())
	require.NoError(t, err)
	require.Equal(t, first, resolved, "a name never shadows an address")
	_, err = book.Resolve(first.String()[:60] + "a")
	require.ErrorContains(t, err, "checksum")

	require.NoError(t, book.Remove("ZOË K"))
	require.ErrorContains(t, book.Remove("Zoë K"), "no contact")
}

func TestConcurrentEditsAreAllKept(t *testing.T) {
	const editorCount = 16
	profile := createProfile(t)
	address, _ := parseAddresses(t)
	var editors errgroup.Group
	for index := range editorCount {
		editors.Go(func() error {
			store, err := Open(profile)
			if err != nil {
				return err
			}
			return store.Edit(func(book *Book) error { return book.Add(fmt.Sprint(index), address) })
		})
	}
	require.NoError(t, editors.Wait())
	store, err := Open(profile)
	require.NoError(t, err)
	require.Len(t, store.GetBook().Contacts, editorCount)
	info, err := os.Stat(store.getPath())
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestUnreadableFileKeepsBlocksAndIsNotOverwritten(t *testing.T) {
	address, _ := parseAddresses(t)
	for contents, expected := range map[string]string{
		`{"version": 1, "blocked": [`:   "unexpected EOF",
		`{"version": 1} {"version": 1}`: "text follows the JSON object",
		`{"version": 2}`:                `"version" is 2`,
		`{"version": 1, "blocekd": []}`: `unknown field "blocekd"`,

		`{"version": 1, "blocked": [], "blocked": []}`:             `key "blocked" is repeated`,
		`{"version": 1, "blocked": [], "\u0042locked": []}`:        `key "Blocked" is repeated`,
		`{"version": 1, "contacts": [{"name": "a", "name": "b"}]}`: `key "name" is repeated`,
	} {
		store, err := Open(createProfile(t))
		require.NoError(t, err)
		require.NoError(t, store.Edit(func(book *Book) error { return book.SetBlocked(address, true) }))
		require.NoError(t, os.WriteFile(store.getPath(), []byte(contents), 0o600))
		require.Equal(t, client.VerdictDefer, store.ScreenCall(client.Peer{Address: address}))
		require.ErrorContains(t, store.Edit(func(*Book) error { return nil }), expected)
		kept, err := os.ReadFile(store.getPath())
		require.NoError(t, err)
		require.Equal(t, contents, string(kept))
	}
}

func TestContactWithAnUnnormalizedStoredNameIsFound(t *testing.T) {
	first, second := parseAddresses(t)
	for _, stored := range []string{"Jose\u0301", "Jos\u00e9 "} {
		for _, query := range []string{stored, "jos\u00e9"} {
			book := Book{Contacts: []Contact{{stored, first}}}
			require.ErrorContains(t, book.Add(query, second), "has another address")
			require.NoError(t, book.Remove(query))
		}
		// An earlier release could add the normalized name too, which must keep its address.
		book := Book{Contacts: []Contact{{stored, first}, {"Jos\u00e9", second}}}
		address, err := book.Resolve("Jos\u00e9")
		require.NoError(t, err)
		require.Equal(t, second, address)
	}
}

func FuzzParseBook(f *testing.F) {
	contents, err := os.ReadFile(filepath.Join("testdata", "v1", client.ContactsRecord))
	require.NoError(f, err)
	f.Add(contents)
	f.Fuzz(func(t *testing.T, contents []byte) {
		book, err := parseBook(contents)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(book)
		require.NoError(t, err)
		_, err = parseBook(encoded)
		require.NoError(t, err)
	})
}

func TestSameKeyWithAnotherHomeIsBlockedButIsNoContact(t *testing.T) {
	parseInHome := func(home topology.Home) client.Address {
		address, err := client.ParseAddress(identity.Address{ID: identity.ID{7}, Home: home}.String())
		require.NoError(t, err)
		return address
	}
	for _, homes := range [][2]topology.Home{{0, 12}, {12, 0}, {12, 13}} {
		known, other := parseInHome(homes[0]), parseInHome(homes[1])
		book := Book{ContactsOnly: true}
		require.NoError(t, book.Add("Amara", known))
		require.ErrorContains(t, book.Add("Amara", other), "another address")
		require.Empty(t, book.FindName(other))
		require.Equal(t, client.VerdictRing, book.ScreenCall(client.Peer{Address: known}))
		require.Equal(t, client.VerdictIgnore, book.ScreenCall(client.Peer{Address: other}))

		book = Book{}
		require.NoError(t, book.SetBlocked(known, true))
		require.Equal(t, client.VerdictIgnore, book.ScreenCall(client.Peer{Address: other}))
		require.NoError(t, book.SetBlocked(other, false))
		require.Equal(t, client.VerdictRing, book.ScreenCall(client.Peer{Address: known}))
	}
}
