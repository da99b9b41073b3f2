package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// callInterval keeps one caller within its quota.
const callInterval = 500 * time.Millisecond

var twoRegions = topologyfile.Shape{LighthouseGroups: 1, SpineGroups: 1, SpinesPerGroup: 2, Regions: 2, RelaysPerRegion: 2, PortalsPerRegion: 3}

func connectCall(ctx context.Context, caller, callee localphonetest.Member) (outgoing, incoming *client.Call, err error) {
	outgoing, err = caller.Dial(ctx, callee.GetAddress(), nil, client.DialOptions{})
	if err != nil {
		return nil, nil, err
	}
	select {
	case incoming = <-callee.Incoming():
		return outgoing, incoming, incoming.Answer(ctx, nil)
	case <-outgoing.Done():
		return nil, nil, fmt.Errorf("call ended before it rang: %+v", outgoing.GetResult())
	}
}

func hangUp(ctx context.Context, own, peer *client.Call) error {
	if err := own.HangUp(ctx); err != nil {
		return fmt.Errorf("hang up: %w", err)
	}
	if reason := peer.GetEndReason(); reason != client.ReasonPeerHangup {
		return fmt.Errorf("the peer's call ended with reason %q", reason)
	}
	return nil
}

// logIn returns a new member of home in region. An empty home is the global one, and an empty region the phone's choice.
func (n *network) logIn(displayName, home, region string) localphonetest.Member {
	n.t.Helper()
	profile, err := client.CreateProfile(n.t.TempDir())
	require.NoError(n.t, err)
	require.NoError(n.t, localphone.EnrollInHome(n.Manifest, profile, displayName, home))
	return n.logInProfile(profile, region)
}

func (n *network) logInProfile(profile *client.Profile, region string) localphonetest.Member {
	n.t.Helper()
	phone := localphonetest.StartPhone(n.t, profile, client.Options{Region: region})
	require.NoError(n.t, phone.Login(localphonetest.NewContext(n.t)))
	return localphonetest.Member{Phone: phone, Profile: profile}
}

// runWithCalls requires that one call lasts through procedure, and that every one of a continuous
// series of calls connects, including two after it.
func (n *network) runWithCalls(procedure func(*network)) {
	t := n.t
	var members []localphonetest.Member
	var secrets audit.Secrets
	for index := range 4 {
		members = append(members, n.logIn(fmt.Sprint("member ", index), n.callersHome, n.callersHome))
		id, err := identity.ParseID(members[index].GetAddress().String())
		require.NoError(t, err)
		secrets.Identities = append(secrets.Identities, id)
	}
	require.NoError(t, secrets.WriteFile(filepath.Join(n.Path, audit.SecretsFile)))
	// A network change makes a phone fetch the directory at once, not at its next keepalive.
	n.waitForPhones = func() {
		expected, err := n.ReadDirectoryCache()
		require.NoError(t, err)
		for _, member := range members {
			readCache := func() []byte {
				cached, _ := os.ReadFile(filepath.Join(member.GetDirectory(), authority.DirectoryFile))
				return cached
			}
			member.ReportNetworkChange()
			require.Eventually(t, func() bool { return bytes.Contains(readCache(), expected.GetSigned()) }, timeout, pollInterval)
			// The file also holds a topology.Fallback until a registration has followed the download.
			member.ReportNetworkChange()
			require.NoError(t, member.WaitOnline(localphonetest.NewContext(t)))
			require.Eventually(t, func() bool { return bytes.Equal(expected.Encode(), readCache()) }, timeout, pollInterval)
		}
	}
	longOutgoing, longIncoming, err := connectCall(localphonetest.NewContext(t), members[0], members[1])
	require.NoError(t, err)

	var isFinished atomic.Bool
	result := make(chan error, 1)
	go func() {
		var err error
		for remainingCount := 2; remainingCount > 0 && err == nil; <-time.After(callInterval) {
			if isFinished.Load() {
				remainingCount--
			}
			err = completeCall(t.Context(), members[2], members[3])
		}
		result <- err
	}()
	procedure(n)
	isFinished.Store(true)
	require.NoError(t, <-result)
	require.NoError(t, hangUp(localphonetest.NewContext(t), longOutgoing, longIncoming))
	n.waitUntilHealthy()
}

func completeCall(ctx context.Context, caller, callee localphonetest.Member) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outgoing, incoming, err := connectCall(ctx, caller, callee)
	if err != nil {
		return err
	}
	return hangUp(ctx, outgoing, incoming)
}

func TestProceduresKeepCalls(t *testing.T) {
	t.Parallel()
	for name, procedure := range map[string]func(*network){
		"rolling_restart": (*network).restartEveryRouter,
		"key_replacement": (*network).replaceGroupKeys,
		"topology_change": (*network).changeTopology,
		"seizure":         (*network).respondToSeizure,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch).runWithCalls(procedure)
		})
	}
}

func TestRevokedMemberIsCutOff(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	revoked, other := localphonetest.LogIn(t, n.Cluster, "revoked", client.Options{}), localphonetest.LogIn(t, n.Cluster, "other", client.Options{})
	require.NoError(t, completeCall(t.Context(), revoked, other))
	n.publishChange("revoke-member", revoked.GetAddress().String())
	dial := func(caller, callee localphonetest.Member, timeout time.Duration) client.Result {
		call, err := caller.Dial(t.Context(), callee.GetAddress(), nil, client.DialOptions{Timeout: timeout})
		require.NoError(t, err)
		result, err := call.WaitOutcome(localphonetest.NewContext(t))
		require.NoError(t, err)
		select {
		case <-callee.Incoming():
			t.Fatal("the callee rang")
		case <-call.Ringing():
			t.Fatal("the caller got a ringback")
		default:
		}
		return result
	}
	require.Equal(t, client.Result{Outcome: client.OutcomeTimedOut, Reason: client.ReasonTimeout}, dial(other, revoked, 2*time.Second))
	require.Eventually(t, func() bool {
		status, _ := revoked.GetStatus()
		return status.State == client.StateOffline && errors.Is(status.Err, client.ErrDenied)
	}, 20*time.Second, 20*time.Millisecond, "the idle phone has had no notice")
	require.NoError(t, revoked.Close())
	err := localphonetest.StartPhone(t, revoked.Profile, client.Options{}).Login(localphonetest.NewContext(t))
	require.ErrorIs(t, err, client.ErrDenied)
}
