package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// exchange is a request that arrives one second after the previous one, and its reply, if it has a status.
type exchange struct {
	request signaling.Registration
	status  signaling.Status
	// version and incarnation are those of the reply. Every version begins a tenure.
	version, incarnation uint64
}

func TestLinearizability(t *testing.T) {
	login := func(device, expectedVersion uint64, takeover bool) signaling.Registration {
		return signaling.Registration{
			ExpectedVersion: expectedVersion, Device: device, Incarnation: device, RequestID: 10*device + expectedVersion, Takeover: takeover,
		}
	}
	const acknowledged, conflict = signaling.StatusAcknowledged, signaling.StatusConflict
	first := exchange{login(1, 0, false), acknowledged, 1, 1}
	for name, test := range map[string]struct {
		exchanges      []exchange
		isLinearizable bool
	}{
		"takeover":               {[]exchange{first, {login(2, 0, true), conflict, 1, 1}, {login(2, 1, true), acknowledged, 1_000_002, 2}}, true},
		"unanswered write":       {[]exchange{first, {request: login(2, 1, true)}, {login(3, 0, true), conflict, 1_000_002, 2}}, true},
		"write without effect":   {[]exchange{first, {request: login(2, 1, true)}, {login(3, 1, true), acknowledged, 1_000_002, 3}}, true},
		"lost write":             {[]exchange{first, {login(2, 0, true), acknowledged, 1, 2}}, false},
		"stale read":             {[]exchange{first, {login(2, 1, true), acknowledged, 1_000_002, 2}, {login(3, 0, true), conflict, 1, 1}}, false},
		"wrong expected version": {[]exchange{first, {login(2, 0, true), acknowledged, 1_000_002, 2}}, false},
		"missing takeover":       {[]exchange{first, {login(2, 1, false), acknowledged, 1_000_002, 2}}, false},
		"read before its write":  {[]exchange{first, {login(3, 0, true), conflict, 1_000_002, 2}, {request: login(2, 1, true)}}, false},
	} {
		var history registrations
		for index, e := range test.exchanges {
			start := time.Duration(index) * time.Second
			history.addRequest(start, &e.request)
			if e.status != 0 {
				history.addReply(start+time.Millisecond, &signaling.Delivery{Kind: signaling.KindRegistration, Reply: signaling.RegistrationReply{
					Status: e.status, RequestID: e.request.RequestID, Version: e.version, Tenure: e.version, Incarnation: e.incarnation,
				}})
			}
		}
		require.Equal(t, test.isLinearizable, history.isLinearizable(), name)
	}
}

func TestFloorThatOnlyANoticeShowsCanBeExpected(t *testing.T) {
	const floor = 2 * minVersionFloor
	for _, hasNotice := range []bool{false, true} {
		var history registrations
		history.addRequest(0, &signaling.Registration{Device: 1, Incarnation: 1, RequestID: 1, Takeover: true})
		if hasNotice {
			history.addReply(time.Second, &signaling.Delivery{Kind: signaling.KindRefusal, Version: floor, Tenure: floor})
		}
		history.addRequest(2*time.Second, &signaling.Registration{ExpectedVersion: floor, Device: 1, Incarnation: 2, RequestID: 2})
		history.addReply(3*time.Second, &signaling.Delivery{Kind: signaling.KindRegistration, Reply: signaling.RegistrationReply{
			Status: signaling.StatusAcknowledged, RequestID: 2, Version: floor + 1, Tenure: floor + 1, Incarnation: 2,
		}})
		require.Equal(t, hasNotice, history.isLinearizable())
	}
}

func TestLeakIsFoundInEitherOrderAndAtAnyOffset(t *testing.T) {
	secret := make([]byte, 1000)
	crypt.NewSeededRandom([32]byte{}).Fill(secret)
	for _, test := range []struct {
		first, second contextSet
		isLeak        bool
	}{
		{seenAtPortal, seenAtLighthouse, true},
		{seenInIdentity, seenAtSpine, true},
		{seenInAddress, seenAtRelay, true},
		{seenInDescription, seenAtLighthouse, true},
		{seenInIdentity, seenAtLighthouse, false},
		{seenInAddress, seenAtPortal, false},
		{seenAtPortal, seenAtSpine, false},
	} {
		for _, order := range [][2]contextSet{{test.first, test.second}, {test.second, test.first}} {
			var detector leakDetector
			detector.addBytes(secret, order[0], nil)
			require.Empty(t, detector.findLeaks())
			detector.addBytes(append([]byte("abc"), secret...), order[1], nil)
			require.Equal(t, test.isLeak, len(detector.findLeaks()) > 0, order)
		}
	}
}

func TestEveryShortLeakIsFound(t *testing.T) {
	source := make([]byte, 1000)
	crypt.NewSeededRandom([32]byte{}).Fill(source)
	for _, test := range []struct {
		first, second contextSet
		size          int
	}{
		{seenAtPortal, seenAtLighthouse, 16},
		{seenInDescription, seenAtRelay, 16},
		{seenInIdentity, seenAtPortal, 8},
		{seenInAddress, seenAtSpine, 8},
	} {
		for offset := range 100 {
			var detector leakDetector
			detector.addBytes(source, test.first, nil)
			require.Empty(t, detector.findLeaks())
			detector.addBytes(source[offset:][:test.size], test.second, nil)
			require.NotEmpty(t, detector.findLeaks(), "%+v at offset %d", test, offset)
		}
	}
}

func TestRecurringLeakOfAnEightByteFieldIsFound(t *testing.T) {
	var detector leakDetector
	random := crypt.NewSeededRandom([32]byte{})
	for range 200 {
		var packet, frame [40]byte
		random.Fill(packet[:])
		random.Fill(frame[:])
		copy(frame[3:], packet[1:9])
		detector.addBytes(packet[:], seenAtPortal, nil)
		detector.addBytes(frame[:], seenAtLighthouse, nil)
	}
	require.NotEmpty(t, detector.findLeaks())
}

func TestDescriptionInAFrameIsReported(t *testing.T) {
	network := simnet.New(simnet.Config{})
	oracle := newOracle(network)
	network.AddObserver(oracle)
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	alice.Login()
	bob.Login()
	network.Run(5 * time.Second)
	call, err := alice.StartCall(bob.Identity, simnet.CallOptions{DescriptionSize: 1000})
	require.NoError(t, err)
	require.True(t, network.RunUntil(call.HasRung, time.Minute))
	require.Empty(t, network.GetViolations())
	require.Empty(t, oracle.detector.findLeaks())

	relay, spine := network.GetLevel(topology.Relay)[0], network.GetLevel(topology.Spine)[0]
	oracle.ObserveSend(&simnet.Message{From: &relay.Machine, To: &spine.Machine, Data: bob.Events[len(bob.Events)-1].Data})
	require.Len(t, network.Finish(), 1)
	require.Equal(t, RuleLeak, network.GetViolations()[0].Rule)
}

func TestManyConcurrentRequestsDoNotExhaustTheSearch(t *testing.T) {
	const requestCount, committedID = 80, 50
	var history registrations
	for id := uint64(1); id <= requestCount; id++ {
		history.addRequest(time.Duration(id), &signaling.Registration{Device: 1, Incarnation: 1, RequestID: id})
	}
	addReply := func(id uint64, status signaling.Status) {
		history.addReply(time.Second, &signaling.Delivery{Kind: signaling.KindRegistration, Reply: signaling.RegistrationReply{
			Status: status, RequestID: id, Version: 1, Tenure: 1, Incarnation: 1,
		}})
	}
	addReply(committedID, signaling.StatusCommitted)
	for id := uint64(committedID + 1); id <= requestCount; id++ {
		addReply(id, signaling.StatusConflict)
	}
	require.True(t, history.isLinearizable())
	addReply(1, signaling.StatusCommitted)
	require.False(t, history.isLinearizable(), "two requests have committed version 1")
}

func TestDelayedTakeoverMayFollowARoamButNoOtherTakeover(t *testing.T) {
	holder := binding{version: 5, tenure: 5, device: 1, incarnation: 1}
	delayed := write{expectedVersion: 5, device: 2, incarnation: 2, takeover: true}
	for intervening, isExpectedLegal := range map[write]bool{
		{expectedVersion: 5, device: 1, incarnation: 1}:                 true,
		{expectedVersion: 5, device: 1, incarnation: 1, takeover: true}: false,
		{expectedVersion: 5, device: 3, incarnation: 3, takeover: true}: false,
		delayed: false,
	} {
		isLegal, next := holder.apply(intervening)
		require.True(t, isLegal)
		isLegal, _ = next.apply(delayed)
		require.Equal(t, isExpectedLegal, isLegal, "after %+v", intervening)
	}
}

func TestRingOfADeviceThatALossOfAllStateHasRestoredIsAViolation(t *testing.T) {
	network := simnet.New(simnet.Config{})
	Attach(network)
	waitUntil := func(condition func() bool) { require.True(t, network.RunUntil(condition, time.Minute)) }
	alice, displaced := network.AddPhone("alice"), network.AddPhone("bob")
	for _, p := range []*simnet.Phone{alice, displaced} {
		p.Login()
		waitUntil(p.IsRegistered)
	}
	require.NoError(t, displaced.StartSuspension())
	waitUntil(displaced.IsSuspended)
	successor := displaced.AddDevice()
	network.Run(time.Minute)
	successor.Login()
	waitUntil(successor.IsRegistered)
	successor.PowerOff()
	network.Run(time.Minute)
	for _, spine := range network.GetLevel(topology.Spine) {
		spine.WipeDisk()
		spine.Restart()
	}
	network.WipeGroup(displaced.Identity.Group)
	displaced.Wake()
	waitUntil(displaced.IsRegistered)
	waitUntil(alice.Call(displaced).HasRung)
	require.Len(t, network.GetViolations(), 1)
	require.Equal(t, RuleDisplacedRing, network.GetViolations()[0].Rule)
}
