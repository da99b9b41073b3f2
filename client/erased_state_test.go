package client_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// listStoppedIssuer publishes a directory with an issuer that does not run.
func listStoppedIssuer(t *testing.T, network *cluster.Cluster) {
	t.Helper()
	authoritytest.Publish(t, network.Manifest, func(_ *authority.Authority, publication *authority.Publication) error {
		publication.OutputDirectory = network.Path
		publication.Spec.Issuer = &topologyfile.IssuerSpec{Address: netip.AddrPortFrom(network.Routers[0].Address.Addr(), 7499)}
		return nil
	})
	for _, router := range network.Routers {
		require.NoError(t, status.RequestReload(t.Context(), router.AdminAddress))
	}
}

func TestPhoneThatClosesDuringARenewalStartsAgain(t *testing.T) {
	t.Parallel()
	network, link := clustertest.Start(t, cluster.Options{}), new(accessNetwork)
	listStoppedIssuer(t, network)
	profile := localphonetest.NewProfile(t, network, "Alice")
	signer, err := network.ReadAuthority()
	require.NoError(t, err)
	id, err := identity.ParseID(profile.GetAddress().String())
	require.NoError(t, err)
	expiring, err := signer.IssueMembership(id, "Alice", time.Now().Add(100*24*time.Hour))
	require.NoError(t, err)
	require.NoError(t, profile.InstallMembership(membership.EncodeCertificate(&expiring)))

	phone := localphonetest.StartPhone(t, profile, link.getOptions())
	require.NoError(t, phone.Resume(localphonetest.NewContext(t)))
	require.Eventually(t, phone.IsRenewing, localphonetest.Timeout, time.Millisecond)
	require.NoError(t, phone.Close())
	require.NoError(t, localphonetest.StartPhone(t, profile, client.Options{}).Resume(localphonetest.NewContext(t)))
}

func TestProfileWithAnErasedStateNamesItsRecovery(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	restartBob := func() {
		require.NoError(t, bob.Close())
		bob.Phone = localphonetest.StartPhone(t, bob.Profile, client.Options{})
	}
	require.NoError(t, bob.Close())
	// Release 42c8ca2a wrote this.
	erased := fmt.Sprintf(`{"version":0,"address":%q,"device":"0","recent_requests":[{"incarnation":7},{},{},{}]}`, bob.GetAddress())
	require.NoError(t, os.WriteFile(filepath.Join(bob.GetDirectory(), "state.json"), []byte(erased), 0o600))
	for range 2 {
		restartBob()
		err := bob.Resume(ctx)
		require.ErrorIs(t, err, client.ErrDeviceIDLost)
		require.ErrorIs(t, err, client.ErrSuperseded)
		require.ErrorContains(t, err, "log in once")
	}
	require.NoError(t, bob.Login(ctx))
	restartBob()
	require.NoError(t, bob.Resume(ctx))
	completeCall(t, alice, bob, 10)

	require.NoError(t, addDevice(t, bob).Login(ctx))
	require.NotErrorIs(t, waitForStatus(t, bob.Phone, func(status client.Status) bool { return status.Err != nil }).Err, client.ErrDeviceIDLost)
}
