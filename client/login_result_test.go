package client_test

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// dropRegistrations returns a channel that signals the loss of a registration. No other packet of an idle
// phone is as long.
func (n *accessNetwork) dropRegistrations() <-chan struct{} {
	dropped := make(chan struct{}, 1)
	n.setFilter(func(packet []byte, _ netip.AddrPort) (time.Duration, bool) {
		if len(packet) < 270 { // An unpadded registration has 277 bytes.
			return 0, true
		}
		select {
		case dropped <- struct{}{}:
		default:
		}
		return 0, false
	})
	return dropped
}

func runInBackground(ctx context.Context, method func(context.Context) error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- method(ctx) }()
	return result
}

func installMembership(t *testing.T, network *cluster.Cluster, profile *client.Profile, expiry time.Time) {
	t.Helper()
	issuer, err := network.ReadAuthority()
	require.NoError(t, err)
	id, err := identity.ParseID(profile.GetAddress().String())
	require.NoError(t, err)
	certificate, err := identity.IssueCertificate(issuer.GetIssuingKey(), id, "Alice", expiry)
	require.NoError(t, err)
	require.NoError(t, profile.InstallMembership(membership.EncodeCertificate(&certificate)))
}

func TestLogoutRemovesTheRouteOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	network, ctx, link := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t), new(accessNetwork)
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	require.NoError(t, bob.Close())
	bob.Phone = localphonetest.StartPhone(t, bob.Profile, link.getOptions())
	dropped := link.dropRegistrations()
	resumed := runInBackground(ctx, bob.Resume)
	localphonetest.Receive(t, dropped)
	loggedOut := runInBackground(ctx, bob.Logout)
	require.ErrorIs(t, localphonetest.Receive(t, resumed), client.ErrNotOnline)
	link.filter.Store(nil)
	require.NoError(t, localphonetest.Receive(t, loggedOut))
	require.NoError(t, addDevice(t, bob).Resume(ctx), "the first device still holds the identity")
}

func TestResumeAfterTheOtherDeviceLoggedOut(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	tablet := addDevice(t, bob)
	require.NoError(t, bob.Logout(ctx))
	require.NoError(t, tablet.Resume(ctx))
	require.ErrorIs(t, bob.Resume(ctx), client.ErrSuperseded)
}

func TestCancelledLoginLeavesThePhoneAsItWas(t *testing.T) {
	t.Parallel()
	network, ctx, link := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", options)
	outgoing, incoming := connectCall(t, alice, bob, 10)
	for _, method := range []func(context.Context) error{bob.Login, bob.Resume} {
		loginCtx, cancel := context.WithCancel(ctx)
		dropped := link.dropRegistrations()
		result := runInBackground(loginCtx, method)
		localphonetest.Receive(t, dropped)
		cancel()
		require.ErrorIs(t, localphonetest.Receive(t, result), context.Canceled)
		link.filter.Store(nil)
		require.NoError(t, bob.WaitOnline(ctx))
		require.ErrorIs(t, method(loginCtx), context.Canceled)
		updateDescription(t, incoming, outgoing)
	}
	hangUp(t, outgoing, incoming)
}

func TestOverlappingLoginsAndLogoutsReportTheirOwnResults(t *testing.T) {
	t.Parallel()
	network, ctx, link := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t), new(accessNetwork)
	options := link.getOptions()
	options.DialContext = refuseTCP
	bob := localphonetest.LogIn(t, network, "Bob", options)
	dropped := link.dropRegistrations()
	loggedOut := runInBackground(ctx, bob.Logout)
	localphonetest.Receive(t, dropped)
	loggedIn := runInBackground(ctx, bob.Login)
	require.Error(t, localphonetest.Receive(t, loggedOut))

	resumeCtx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, bob.Resume(resumeCtx), context.DeadlineExceeded)
	link.filter.Store(nil)
	require.NoError(t, localphonetest.Receive(t, loggedIn))
}

func TestRunningPhoneUsesARenewedMembership(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	profile := localphonetest.NewProfile(t, network, "Alice")
	installMembership(t, network, profile, time.Now().Add(-48*time.Hour))
	phone := localphonetest.StartPhone(t, profile, client.Options{})
	require.ErrorIs(t, phone.Login(ctx), client.ErrDenied)
	installMembership(t, network, profile, time.Now().Add(48*time.Hour))
	require.NoError(t, phone.Login(ctx))
}

func TestLostOrCopiedProfileFiles(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{})
	startCopyWithout := func(name string) *client.Phone {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(bob.GetDirectory())))
		require.NoError(t, errors.Join(os.Chmod(filepath.Join(directory, "identity.key"), 0o600), os.Remove(filepath.Join(directory, name))))
		profile, err := client.OpenProfile(directory)
		require.NoError(t, err)
		return localphonetest.StartPhone(t, profile, client.Options{})
	}
	require.ErrorIs(t, startCopyWithout("state.json").Resume(ctx), client.ErrSuperseded)
	require.NoError(t, startCopyWithout("directory.cbor").Resume(ctx))
	status := waitForStatus(t, bob.Phone, func(status client.Status) bool { return status.State == client.StateOffline })
	require.ErrorIs(t, status.Err, client.ErrSuperseded)
}
