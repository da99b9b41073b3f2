package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// ringTarget is the time within which an eligible attempt must have its ringback.
const ringTarget = 2 * time.Second

var (
	isInvite       = simnet.OfClass(wire.ClassInvite)
	isInCall       = simnet.OfClass(wire.ClassInCall)
	isRegistration = simnet.OfClass(wire.ClassRegister)
	isUplink       = simnet.AtHop(simnet.PhoneToPortal)

	sideNames = map[phone.Side]string{phone.SideCaller: "caller", phone.SideCallee: "callee"}
	sides     = []phone.Side{phone.SideCaller, phone.SideCallee}
)

// startPair returns a network with two registered phones of different lighthouse groups. Their logins
// are a second old.
func startPair(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	return startSeededPair(t, 0)
}

func startSeededPair(t *testing.T, seed uint64) (network *simnet.Network, alice, bob *simnet.Phone) {
	t.Helper()
	network = simnet.Start(t, simnet.Config{Seed: seed})
	oracle.Attach(network)
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	bob.Region = 2
	network.Register(alice, bob)
	network.Run(time.Second)
	return network, alice, bob
}

// stage is how far a call has progressed.
type stage string

const (
	// stageInviting: the callee rings, and the caller does not know.
	stageInviting stage = "inviting"
	stageRinging  stage = "ringing"
	// stageAnswered: the callee has answered, and the caller does not know.
	stageAnswered  stage = "answered"
	stageConnected stage = "connected"
)

var stages = []stage{stageInviting, stageRinging, stageAnswered, stageConnected}

// advanceTo starts a call with the longest timeout and brings it to target. The message that would take
// it further is lost.
func advanceTo(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, target stage) *simnet.Call {
	t.Helper()
	call := startCall(t, caller, callee, simnet.CallOptions{Timeout: 2 * time.Minute})
	if target == stageInviting {
		network.WaitUntil(dropResponses(network, callee).Limit(1).HasMatched, call.HasRung)
		return call
	}
	network.WaitUntil(call.HasRingback, call.HasRung)
	if target == stageAnswered {
		network.Drop(simnet.From(callee), isInCall).Limit(1)
	}
	if target != stageRinging {
		require.NoError(t, call.Answer())
	}
	if target == stageConnected {
		network.WaitUntil(call.IsConnected)
	}
	return call
}

// dropResponses loses what p sends to the phones of other lighthouse groups. Its claims still commit, so it can ring. The body of a
// claim follows that commit, and therefore has no Origin.
func dropResponses(network *simnet.Network, p *simnet.Phone) *simnet.Rule {
	return network.Drop(simnet.AtHop(simnet.LighthouseToLighthouse), isInCall, func(message *simnet.Message) bool {
		return message.From.Group == p.Identity.Group && message.To.Group != p.Identity.Group &&
			(message.Origin == p || message.Origin == nil && !p.IsOffline())
	})
}

func startCall(t *testing.T, caller, callee *simnet.Phone, options simnet.CallOptions) *simnet.Call {
	t.Helper()
	call, err := caller.StartCall(callee.Identity, options)
	require.NoError(t, err)
	return call
}

// requireRing places a new call, requires that it rings callee alone within ringTarget, and cancels it.
func requireRing(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) {
	t.Helper()
	call := caller.Call(callee)
	require.True(t, network.RunUntil(func() bool { return call.HasRingback() && call.HasRung() }, ringTarget), "%s has no ringback, or has not rung", call)
	require.Equal(t, []string{callee.Name}, getRingNames(call))
	require.NoError(t, call.Cancel())
	network.WaitUntil(call.HasEnded, caller.IsIdle)
}

func requireOutcome(t *testing.T, call *simnet.Call, outcome phone.Outcome, reason phone.Reason) {
	t.Helper()
	require.Equal(t, outcome.String()+"/"+reason.String(), call.Outcome.String()+"/"+call.Reason.String())
}

// requireHangup hangs up at side, and requires that the peer learns of it.
func requireHangup(t *testing.T, network *simnet.Network, call *simnet.Call, side phone.Side) {
	t.Helper()
	require.True(t, call.IsConnected())
	require.NoError(t, call.Hangup(side))
	network.WaitUntil(call.HasEnded, call.GetPhone(side).IsIdle)
	require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[1-side])
}

func getRingNames(call *simnet.Call) (names []string) {
	for _, ringing := range call.Rings {
		names = append(names, ringing.Name)
	}
	return names
}

// hasEvent returns the condition that p has had an event of kind.
func hasEvent(p *simnet.Phone, kind phone.EventKind) func() bool {
	return func() bool { return p.CountEvents(kind) > 0 }
}

// hasReplaced returns the condition that p has two portals other than portal, and has registered them.
func hasReplaced(p *simnet.Phone, portal *simnet.Router) func() bool {
	return func() bool { return p.HasTwoBoundPortals() && !slices.Contains(p.GetPortals(), portal) }
}

// drain drains portal until the end of the test.
func drain(t *testing.T, portal *simnet.Router) {
	t.Helper()
	portal.Drain()
	t.Cleanup(portal.Restart)
}

// crashLeader crashes the leader of p's lighthouse group and waits for the next.
func crashLeader(network *simnet.Network, p *simnet.Phone) {
	network.GetLeader(p.Identity.Group).Crash()
	network.WaitUntil(func() bool { return network.GetLeader(p.Identity.Group) != nil })
}

// countVersions returns the number of versions from the first of p up to version, which must be of the same tenure.
func countVersions(p *simnet.Phone, version uint64) int {
	first := p.Events[slices.IndexFunc(p.Events, func(event *simnet.Event) bool { return event.Kind == phone.EventRegistered })]
	return int(version-first.Version) + 1
}
