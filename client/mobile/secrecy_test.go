package mobile_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client/mobile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestSecretIsNeverPrinted(t *testing.T) {
	secret, err := mobile.WrapPassphrase("correct horse")
	require.NoError(t, err)
	require.NotContains(t, fmt.Sprintf("%v %+v %#v %+v", secret, secret, *secret, struct{ secret mobile.Secret }{*secret}), "horse")
}

func TestEnrollmentKeepsToUnlistedPortals(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{HasIssuer: true, UnlistedSetCount: 1})
	code, err := network.CreateInvitation("Bob")
	require.NoError(t, err)
	bootstrap, err := os.ReadFile(network.GetBootstrapPath())
	require.NoError(t, err)
	profile, err := mobile.CreateProfile(&mobile.ProfileOptions{Directory: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, profile.InstallBootstrap(string(bootstrap)))

	// The listed portals work, so only their omission can fail the enrollment.
	options := &mobile.PhoneOptions{UnlistedOnly: true}
	require.Error(t, profile.EnrollWithOptions(code, false, options, 3000))
	require.NoError(t, profile.EnrollWithOptions(network.ListPortalLinks()[0].FormatInvitation(code), false, options, 60_000))
}
