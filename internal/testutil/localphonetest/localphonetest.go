// Package localphonetest sets up phones on a local cluster for tests.
package localphonetest

import (
	"context"
	"net/netip"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

// Timeout bounds every wait. It is reached only when a test fails.
const Timeout = 90 * time.Second

// NewContext returns a context that ends after Timeout, or with the test.
func NewContext(tb testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(tb.Context(), Timeout)
	tb.Cleanup(cancel)
	return ctx
}

// Receive returns the next element of channel, or the zero value if it is closed.
func Receive[T any](tb testing.TB, channel <-chan T) T {
	tb.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(Timeout):
		require.FailNow(tb, "timeout", "the channel delivered nothing in %s", Timeout)
		panic("unreachable")
	}
}

// NewProfile returns a new member of network.
func NewProfile(tb testing.TB, network *cluster.Cluster, displayName string) *client.Profile {
	tb.Helper()
	profile, err := client.CreateProfile(tb.TempDir())
	require.NoError(tb, err)
	require.NoError(tb, localphone.Enroll(network.Manifest, profile, displayName))
	return profile
}

// StartPhone returns an offline phone that is closed with the test.
func StartPhone(tb testing.TB, profile *client.Profile, options client.Options) *client.Phone {
	tb.Helper()
	phone, err := client.Start(profile, options)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, phone.Close()) })
	return phone
}

// Member is a phone and its profile.
type Member struct {
	*client.Phone
	*client.Profile
}

// LogIn returns the online phone of a new member.
func LogIn(tb testing.TB, network *cluster.Cluster, displayName string, options client.Options) Member {
	tb.Helper()
	profile := NewProfile(tb, network, displayName)
	phone := StartPhone(tb, profile, options)
	require.NoError(tb, phone.Login(NewContext(tb)))
	return Member{phone, profile}
}

// Publish signs the next topology, in which edit has changed each portal, into outputDirectory. If that is
// the cluster's own, each router installs it at its next reload or start.
func Publish(tb testing.TB, network *cluster.Cluster, outputDirectory string, edit func(portal *topologyfile.RouterSpec)) {
	tb.Helper()
	authoritytest.Publish(tb, network.Manifest, func(_ *authority.Authority, publication *authority.Publication) error {
		publication.OutputDirectory = outputDirectory
		for index := range publication.Spec.Routers {
			if router := &publication.Spec.Routers[index]; router.Level == topology.Portal {
				edit(router)
			}
		}
		return nil
	})
}

// Secrets collects what an audit must search for.
type Secrets struct {
	audit.Secrets
}

// AddMember records the identity and display name of profile, and returns a source address for its phone.
func (s *Secrets) AddMember(tb testing.TB, profile *client.Profile) netip.Addr {
	tb.Helper()
	id, err := identity.ParseID(profile.GetAddress().String())
	require.NoError(tb, err)
	membership, err := profile.ReadMembership()
	require.NoError(tb, err)
	address := localphone.DrawLoopbackAddress()
	s.Identities, s.Addresses = append(s.Identities, id), append(s.Addresses, address)
	s.DisplayNames = append(s.DisplayNames, membership.DisplayName)
	return address
}

// RequireCleanAudit examines every router of network.
func (s *Secrets) RequireCleanAudit(tb testing.TB, network *cluster.Cluster) {
	tb.Helper()
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		tb.Log("only a run without -race audits the routers, because the detector's shadow memory takes minutes to read")
		return
	}
	result, err := audit.Run(NewContext(tb), audit.Options{Cluster: network.Manifest, Secrets: &s.Secrets})
	require.NoError(tb, err)
	require.Empty(tb, result.Findings)
	require.Equal(tb, len(network.Routers), result.RouterCount)
}
