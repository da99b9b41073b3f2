// Package hotline tests `mist hotline` with real routers and phones.
package hotline

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// fixture is a hotline's identity and list on a network.
type fixture struct {
	tb            testing.TB
	network       *cluster.Cluster
	profile       *client.Profile
	address       client.Address
	operatorsPath string
}

func newFixture(tb testing.TB, network *cluster.Cluster) *fixture {
	profile := localphonetest.NewProfile(tb, network, "Relief line")
	return &fixture{tb, network, profile, profile.GetAddress(), filepath.Join(tb.TempDir(), "operators.csv")}
}

func startFixture(t *testing.T, options cluster.Options) *fixture {
	clustertest.SkipIfShort(t)
	t.Parallel()
	return newFixture(t, clustertest.Start(t, options))
}

// listOperators writes the list as a spreadsheet saves it.
func (f *fixture) listOperators(profiles ...*client.Profile) {
	rows := []string{"\ufeffName;Address"}
	for index, profile := range profiles {
		rows = append(rows, fmt.Sprintf("Operator %d; %s", index, profile.GetAddress()))
	}
	require.NoError(f.tb, os.WriteFile(f.operatorsPath, []byte(strings.Join(rows, "\r\n")), 0o600))
}

// instance is a process of the hotline.
type instance struct {
	*localphonetest.Process
	fixture        *fixture
	profile        *client.Profile
	metricsAddress string
	flags          []string
}

func (f *fixture) startInstance(profile *client.Profile, flags ...string) *instance {
	i := &instance{fixture: f, profile: profile, metricsAddress: netip.AddrPortFrom(localphone.DrawLoopbackAddress(), 7420).String(), flags: flags}
	i.start()
	return i
}

func (i *instance) start() {
	arguments := []string{"hotline", "serve", "--profile", i.profile.GetDirectory(), "--operators", i.fixture.operatorsPath, "--metrics", i.metricsAddress}
	i.Process = localphonetest.StartProcess(i.fixture.tb, clustertest.BuildBinary(i.fixture.tb), append(arguments, i.flags...)...)
}

func (f *fixture) serve(flags ...string) *instance {
	i := f.startInstance(f.profile, flags...)
	i.WaitForLine("Hotline ready")
	return i
}

// servePair returns an active instance, and a standby that is connected to it.
func (f *fixture) servePair() (active, standby *instance) {
	active = f.serve("--standby-profile", localphonetest.NewProfile(f.tb, f.network, "Standby 1").GetDirectory())
	standby = f.startInstance(f.importProfile(), "--standby-profile", localphonetest.NewProfile(f.tb, f.network, "Standby 2").GetDirectory())
	standby.WaitForLine("Standing by")
	active.waitForStatus(func(status hotline.Status) bool { return status.ReplicaCount == 1 })
	return active, standby
}

// importProfile returns the hotline's identity on another device.
func (f *fixture) importProfile() *client.Profile {
	exported, err := f.profile.Export()
	require.NoError(f.tb, err)
	profile, err := client.ImportProfile(f.tb.TempDir(), exported)
	require.NoError(f.tb, err)
	return profile
}

func (i *instance) runStatusCommand(flags ...string) []byte {
	output, _ := exec.Command(clustertest.BuildBinary(i.fixture.tb), append([]string{"hotline", "status", i.metricsAddress}, flags...)...).Output()
	return output
}

func (i *instance) waitForStatus(condition func(hotline.Status) bool) (status hotline.Status) {
	i.fixture.tb.Helper()
	for deadline := time.Now().Add(localphonetest.Timeout); ; <-time.After(100 * time.Millisecond) {
		output := i.runStatusCommand("--json")
		if status = (hotline.Status{}); json.Unmarshal(output, &status) == nil && status.Queue != nil && condition(status) {
			return status
		}
		require.True(i.fixture.tb, time.Now().Before(deadline), "unexpected status: %s", output)
	}
}

func (f *fixture) logIn(displayName string) localphonetest.Member {
	return localphonetest.LogIn(f.tb, f.network, displayName, client.Options{})
}

// addOperators replaces the list by new members, which have not signed in.
func (f *fixture) addOperators(count int) (operators []localphonetest.Member) {
	var profiles []*client.Profile
	for index := range count {
		operators = append(operators, f.logIn(fmt.Sprint("Operator ", index)))
		profiles = append(profiles, operators[index].Profile)
	}
	f.listOperators(profiles...)
	return operators
}

func (f *fixture) setState(state client.OperatorState, operators ...localphonetest.Member) {
	for _, operator := range operators {
		require.NoError(f.tb, operator.SetOperatorState(localphonetest.NewContext(f.tb), f.address, state))
	}
}

func (f *fixture) dial(caller localphonetest.Member, offer string, options client.DialOptions) *client.Call {
	call, err := caller.Dial(f.tb.Context(), f.address, []byte(offer), options)
	require.NoError(f.tb, err)
	return call
}

// enqueue returns the call of a new member, once that waits at position.
func (f *fixture) enqueue(name string, position int) (localphonetest.Member, *client.Call) {
	caller := f.logIn(name)
	call := f.dial(caller, name, client.DialOptions{})
	waitForQueueStatus(f.tb, call, client.QueueWaiting, position)
	return caller, call
}

func waitForQueueStatus(tb testing.TB, call *client.Call, state client.QueueState, position int) {
	tb.Helper()
	for timeout := time.After(localphonetest.Timeout); ; {
		status, changed := call.GetQueueStatus()
		if status == (client.QueueStatus{State: state, Position: position}) {
			return
		}
		select {
		case <-changed:
		case <-call.Decided():
			require.FailNow(tb, "the call has left the queue", "result: %v", call.GetResult())
		case <-timeout:
			require.FailNow(tb, "timeout", "the status is %v, expected %s at position %d", status, state, position)
		}
	}
}

func requireResult(tb testing.TB, call *client.Call, outcome client.Outcome, reason client.Reason) {
	tb.Helper()
	localphonetest.Receive(tb, call.Decided())
	require.Equal(tb, client.Result{Outcome: outcome, Reason: reason}, call.GetResult())
}

// answerNext answers the operator's next call, which must be outgoing and have offer.
func answerNext(tb testing.TB, operator localphonetest.Member, outgoing *client.Call, offer string) *client.Call {
	tb.Helper()
	incoming := localphonetest.Receive(tb, operator.Incoming())
	require.Equal(tb, offer, string(incoming.GetPeerDescription()))
	require.NoError(tb, incoming.Answer(localphonetest.NewContext(tb), []byte("answer to "+offer)))
	requireResult(tb, outgoing, client.OutcomeConnected, "")
	require.Equal(tb, "answer to "+offer, string(outgoing.GetPeerDescription()))
	return incoming
}

func hangUp(tb testing.TB, call, peer *client.Call) {
	tb.Helper()
	require.NoError(tb, call.HangUp(localphonetest.NewContext(tb)))
	localphonetest.Receive(tb, peer.Done())
	require.Equal(tb, client.ReasonPeerHangup, peer.GetEndReason())
}
