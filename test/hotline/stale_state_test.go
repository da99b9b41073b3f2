package hotline

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/lab/cluster"
	protocol "github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestStartOfAnInstanceDoesNotRevertAnUnblock(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	member, imported := f.addOperators(1)[0], f.importProfile()
	first, second, active := openContacts(t, f.profile), openContacts(t, imported), f.serve()
	setBlocked(t, second, member.GetAddress(), true)
	for _, isBlocked := range []bool{true, false} {
		previous, _ := f.profile.GetStorage().Read(client.ApplicationRecord)
		setBlocked(t, first, member.GetAddress(), isBlocked)
		waitUntil(t, "the write of the setting", func() bool {
			current, _ := f.profile.GetStorage().Read(client.ApplicationRecord)
			return !slices.Equal(previous, current) && len(current) > 80 // An empty table has 47 bytes.
		})
	}
	require.NoError(t, member.RequestCallback(localphonetest.NewContext(t), f.address))
	f.startStandby(active, imported, f.newStandbyProfile())
	require.Empty(t, first.GetBook().Blocked)
	require.Empty(t, second.GetBook().Blocked)
	active.waitForStatus(func(s hotline.Status) bool { return s.Queue.CallbackCount == 1 })
}

func TestBlockKeepsTheWaitOfAWithheldCaller(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	operator := f.addOperators(1)[0]
	f.serve()
	f.setState(client.OperatorPaused, operator)
	withheld := f.dial(f.logIn("Withheld"), "withheld", client.DialOptions{WithholdCallerID: true})
	waitForQueueStatus(t, withheld, client.QueueWaiting, 1)
	blocked, blockedCall := f.enqueue("blocked", 2)
	setBlocked(t, openContacts(t, f.profile), blocked.GetAddress(), true)
	localphonetest.Receive(t, blockedCall.Decided())
	require.Empty(t, withheld.GetResult())
	f.setState(client.OperatorAvailable, operator)
	answerNext(t, operator, withheld, "withheld")
}

// startPushFixture also returns a function that suspends a member's phone.
func startPushFixture(t *testing.T) (*fixture, func(context.Context, localphonetest.Member) error) {
	t.Helper()
	clustertest.SkipIfShort(t)
	service := pushtest.Start(t)
	return newFixture(t, clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})), func(ctx context.Context, member localphonetest.Member) error {
		key, err := member.GetVAPIDKey()
		if err != nil {
			return err
		}
		subscription := service.Subscribe(key)
		return member.Suspend(ctx, client.PushSubscription{Endpoint: subscription.Endpoint, PublicKey: subscription.PublicKey, AuthSecret: subscription.AuthSecret})
	}
}

func TestSuspendWaitsForTheReportAfterALogoutAndALogin(t *testing.T) {
	t.Parallel()
	f, suspendPhone := startPushFixture(t)
	operator, server := f.addOperators(1)[0], f.serve()
	f.setState(client.OperatorAvailable, operator)
	require.NoError(t, operator.Logout(localphonetest.NewContext(t)))
	server.waitForStatus(func(s hotline.Status) bool { return !s.Queue.IsOpen })
	require.Zero(t, server.Stop())
	require.NoError(t, operator.Login(localphonetest.NewContext(t)))
	result := make(chan error, 1)
	go func() { result <- suspendPhone(t.Context(), operator) }()
	require.Never(t, func() bool { return len(result) > 0 }, 2*timing.SuspendCloseTimeout, 50*time.Millisecond, "the phone sleeps without its report")
	server.start()
	require.NoError(t, localphonetest.Receive(t, result))
	server.waitForStatus(func(s hotline.Status) bool { return s.Queue.IsOpen })
}

// startMockHotline returns a phone of the hotline's identity, with which the test sends the hotline's messages.
func (f *fixture) startMockHotline() *client.Phone {
	phone := localphonetest.StartPhone(f.tb, f.profile, client.Options{ServesHotline: true, MaxCalls: 100})
	require.NoError(f.tb, phone.Login(localphonetest.NewContext(f.tb)))
	return phone
}

func TestRejectionBeforeTheVerdictCausesNoReceiptAndNoRepetition(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	mock, ctx := f.startMockHotline(), localphonetest.NewContext(t)
	for _, hasVerdict := range []bool{true, false} {
		member, result := f.logIn("Member"), make(chan error, 1)
		go func() { result <- member.RequestCallback(ctx, f.address) }()
		request := localphonetest.Receive(t, mock.Incoming())
		_, err := mock.Dial(ctx, member.GetAddress(), protocol.Message{Kind: protocol.KindCallback}.Encode(), client.DialOptions{})
		require.NoError(t, err)
		require.NoError(t, localphonetest.Receive(t, member.Incoming()).Reject())
		if hasVerdict {
			_ = request.Answer(ctx, protocol.Message{Kind: protocol.KindVerdict, Data: []byte("receipt")}.Encode()) // The member hangs up at once.
		} else {
			require.NoError(t, request.RejectBusy())
		}
		require.NoError(t, localphonetest.Receive(t, result))
	}
	select {
	case call := <-mock.Incoming():
		require.Fail(t, "the phone revives a rejected request", "kind %d", protocol.Parse(call.GetPeerDescription()).Kind)
	case <-time.After(timing.MinReceiptInterval + 2*time.Second):
	}
}

func (f *fixture) getLighthouseGroup(profile *client.Profile) topology.GroupID {
	directory, _, err := f.network.ReadDirectory()
	require.NoError(f.tb, err)
	address, err := identity.ParseAddress(profile.GetAddress().String())
	require.NoError(f.tb, err)
	home, _ := directory.GetHome(address.Home)
	return home.Slots[address.ID.GetSlot()]
}

// newProfileInOtherGroup returns a member whose lighthouse group is not the hotline's, and the routers of that group.
func (f *fixture) newProfileInOtherGroup() (*client.Profile, []*cluster.Router) {
	for range 100 {
		profile := localphonetest.NewProfile(f.tb, f.network, "Other group")
		if group := f.getLighthouseGroup(profile); group != f.getLighthouseGroup(f.profile) {
			return profile, slices.DeleteFunc(f.network.ListRouters(topology.Lighthouse), func(router *cluster.Router) bool { return router.Group != group })
		}
	}
	require.FailNow(f.tb, "the network has only one lighthouse group")
	return nil, nil
}

func TestOutageOfTheStandbyProfilesGroupCausesNoTakeover(t *testing.T) {
	f := startFixture(t, cluster.Options{Topology: "small"})
	f.addOperators(1)
	standbyProfile, lighthouses := f.newProfileInOtherGroup()
	active := f.serve()
	standby := f.startStandby(active, f.importProfile(), standbyProfile)
	f.network.Kill(lighthouses...)
	<-time.After(4 * timing.StandbyTimeout)
	require.NotContains(t, standby.GetOutput(), "takes over")
	require.NoError(t, f.network.Restart(lighthouses...))
	active.waitForStatus(func(s hotline.Status) bool { return s.ReplicaCount == 1 })
	require.NotContains(t, standby.GetOutput(), "takes over")
}
