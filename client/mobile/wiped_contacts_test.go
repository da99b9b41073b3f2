package mobile_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client/mobile"
)

func TestContactsAreGoneAfterAWipe(t *testing.T) {
	for name, options := range map[string]*mobile.ProfileOptions{
		"directory": {Directory: filepath.Join(t.TempDir(), "profile")}, "storage": newApplication(t).options,
	} {
		t.Run(name, func(t *testing.T) {
			profile, err := mobile.CreateProfile(options)
			require.NoError(t, err)
			contacts, err := profile.OpenContacts()
			require.NoError(t, err)
			require.NoError(t, contacts.AddContact("Field Office", profile.GetAddress()))
			require.NoError(t, mobile.WipeProfile(options))

			require.Empty(t, contacts.FindName(profile.GetAddress()))
			encoded, err := contacts.EncodeJSON()
			require.Empty(t, encoded)
			requireCode(t, mobile.ErrorProfileChanged, err)
		})
	}
}
