package spine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

var (
	relayRouter      = topology.Router{ID: 1, Level: topology.Relay, Group: 1}
	firstLighthouse  = topology.Router{ID: 2, Level: topology.Lighthouse, Group: 1}
	secondLighthouse = topology.Router{ID: 3, Level: topology.Lighthouse, Group: 2}
	relayHandle      = codectest.Repeat(0xaa, handle.RelaySize)
	innerPayload     = []byte("phone-lighthouse layer")
)

type fixture struct {
	*Spine
	t         testing.TB
	network   *nodetest.Network
	publicKey [32]byte
	now       clock.Time
	lastFrame node.Frame
	// lifetime is what the fixture's frames have left when they arrive.
	lifetime time.Duration
}

type testPhone struct {
	key         crypt.LayerKey
	uplink      handle.Uplink
	spineHandle []byte
}

func newFixture(t testing.TB) *fixture {
	network := nodetest.NewNetwork(topology.Router{ID: 4, Level: topology.Spine, Group: 1}, relayRouter, firstLighthouse, secondLighthouse)
	keyring, publicKey := nodetest.NewKeyring(t)
	return &fixture{Spine: New(network.NewEnvironment(), network.View, keyring), t: t, network: network, publicKey: publicKey, lifetime: timing.CoreLifetime}
}

func (f *fixture) sendUp(class wire.Class, envelope *wire.SpineEnvelope) {
	up := wire.Up{Tag: 7, Route: relayHandle, Payload: envelope.Append(nil, class)}
	f.lastFrame = node.Frame{From: &relayRouter, Class: class, Deadline: f.now.Add(f.lifetime), Payload: up.Append(nil, topology.Relay)}
	f.HandleFrame(f.now, f.lastFrame)
}

func (f *fixture) sendCall(phone *testPhone, class wire.Class) nodetest.Sent {
	f.sendUp(class, &wire.SpineEnvelope{Uplink: phone.uplink, Sealed: phone.key.Seal(nil, crypt.Uplink, innerPayload)})
	return f.network.TakeOne(f.t)
}

func (f *fixture) sendDown(phone *testPhone, from *topology.Router, class wire.Class, flags wire.Flags) {
	down := wire.Down{Flags: flags, Kind: wire.DownlinkDelivery, Route: phone.spineHandle, Payload: innerPayload}
	if flags.Has(wire.FlagRegistered) {
		down.Kind = wire.DownlinkCommitted
	}
	f.lastFrame = node.Frame{From: from, Class: class, Deadline: f.now.Add(f.lifetime), Payload: down.Append(nil, topology.Spine)}
	f.HandleFrame(f.now, f.lastFrame)
}

// register plays both the phone and the lighthouse, and checks that neither side sees the other's bytes.
func (f *fixture) register(lighthouse *topology.Router) *testPhone {
	encapsulation, key, err := crypt.Encapsulate(f.publicKey, wire.SpineKeyLabel, f.Random)
	require.NoError(f.t, err)
	plaintext := (&wire.SpineUplink{LighthouseGroup: lighthouse.Group, Payload: innerPayload}).Append(nil, wire.ClassRegister)
	f.sendUp(wire.ClassRegister, &wire.SpineEnvelope{Encapsulation: encapsulation, Sealed: key.Seal(nil, crypt.Uplink, plaintext)})
	sent := f.network.TakeOne(f.t)
	var up wire.Up
	require.True(f.t, sent.To == lighthouse.ID && up.Parse(sent.Payload, topology.Spine))
	require.Equal(f.t, innerPayload, up.Payload)
	require.NotContains(f.t, string(sent.Payload), string(relayHandle[:8]))

	phone := &testPhone{key: key, spineHandle: up.Route}
	f.sendDown(phone, lighthouse, wire.ClassInCall, wire.FlagRegistered)
	var down wire.Down
	require.True(f.t, down.Parse(f.network.TakeOne(f.t).Payload, topology.Relay))
	require.Equal(f.t, relayHandle, down.Route)
	require.NotContains(f.t, string(down.Payload), string(innerPayload[:8]))
	plaintext, authentic := key.Open(nil, crypt.Downlink, down.Payload)
	var downlink wire.SpineDownlink
	require.True(f.t, authentic && downlink.Parse(plaintext) && downlink.Kind == wire.DownlinkCommitted)
	phone.uplink = downlink.Uplink
	return phone
}

func (f *fixture) parseRefusal(sent nodetest.Sent) wire.Refusal {
	var down wire.Down
	var refusal wire.Refusal
	require.True(f.t, sent.To == relayRouter.ID && down.Parse(sent.Payload, topology.Relay) && refusal.Parse(down.Payload))
	return refusal
}

// openRefusal also checks that a relay cannot tell the frame from a receipt.
func (f *fixture) openRefusal(phone *testPhone, sent nodetest.Sent) wire.Refusal {
	var down wire.Down
	var downlink wire.SpineDownlink
	var refusal wire.Refusal
	require.True(f.t, down.Parse(sent.Payload, topology.Relay))
	require.Equal(f.t, wire.FlagBestEffort, down.Flags)
	require.Equal(f.t, f.now.Add(timing.CoreLifetime-timing.CoreTransitStep), sent.Deadline)
	plaintext, authentic := phone.key.Open(nil, crypt.Downlink, down.Payload)
	require.Len(f.t, plaintext, wire.CallReplySize)
	require.True(f.t, authentic && downlink.Parse(plaintext) && downlink.Kind == wire.DownlinkSpineRefusal && refusal.Parse(downlink.Payload))
	return refusal
}

func (f *fixture) setDelay(router *topology.Router, delay time.Duration) {
	peer := f.network.Peers[router.ID]
	peer.QueueDelay = delay
	f.network.Peers[router.ID] = peer
}

func TestCallLeavesNoCopy(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	f.network.RequireNoAllocation(t, func() { f.HandleFrame(f.now, f.lastFrame) })
	f.sendCall(phone, wire.ClassInvite)
	f.network.RequireNoAllocation(t, func() { f.HandleFrame(f.now, f.lastFrame) })
	f.sendDown(phone, &firstLighthouse, wire.ClassInvite, 0)
	f.network.RequireNoAllocation(t, func() { f.HandleFrame(f.now, f.lastFrame) })
	_, err := f.Advance(f.now)
	require.NoError(t, err)
	require.Zero(t, f.buffers)
}

func TestTimeOfTheLastFrameIsErased(t *testing.T) {
	f := newFixture(t)
	f.now = clock.Time(time.Hour)
	f.register(&firstLighthouse)
	require.Equal(t, f.now, f.lighthouseDelayTime)
	for end := f.now.Add(10 * time.Second); f.now < end; {
		f.now, _ = f.Advance(f.now)
	}
	require.Zero(t, f.lighthouseDelayTime)
}

func TestUpwardLifetimeShowsNoDistance(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	for f.lifetime = timing.CoreLifetime; f.lifetime <= timing.MaxFrameLifetime; f.lifetime += 70 * time.Millisecond {
		require.Equal(t, f.now.Add(timing.CoreLifetime), f.sendCall(phone, wire.ClassInvite).Deadline)
	}
	f.lastFrame.Deadline = f.now.Add(timing.CoreLifetime - 1)
	f.HandleFrame(f.now, f.lastFrame)
	require.Empty(t, f.network.TakeSent(), "a deadline must not grow")
}

func TestDownwardLifetimeShowsNoLighthouseGroup(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	const step = timing.CoreTransitStep
	for transit, expected := range map[time.Duration]time.Duration{0: step, time.Millisecond: step, step: step, step + 1: 2 * step} {
		f.lifetime = timing.CoreLifetime - transit
		f.sendDown(phone, &firstLighthouse, wire.ClassInvite, 0)
		require.Equal(t, f.now.Add(timing.CoreLifetime-expected), f.network.TakeOne(t).Deadline, "transit %s", transit)
	}
}

func TestUnknownUplinkHandleIsRefused(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, wire.Refusal{Reason: wire.ReasonStaleKey, Tag: 7}, f.parseRefusal(f.sendCall(&testPhone{}, wire.ClassInCall)))
}

func TestSlowLighthouseGroupCostsOnlyItsOwnInvites(t *testing.T) {
	f := newFixture(t)
	slowPhone, otherPhone := f.register(&firstLighthouse), f.register(&secondLighthouse)
	f.setDelay(&firstLighthouse, time.Second)
	refusalCount := 0
	for range 2000 {
		f.now = f.now.Add(time.Millisecond)
		if sent := f.sendCall(slowPhone, wire.ClassInvite); sent.To == relayRouter.ID {
			require.Equal(t, wire.Refusal{Reason: wire.ReasonOverload, Tag: 7}, f.openRefusal(slowPhone, sent))
			refusalCount++
		}
		require.Equal(t, firstLighthouse.ID, f.sendCall(slowPhone, wire.ClassInCall).To)
		require.Equal(t, secondLighthouse.ID, f.sendCall(otherPhone, wire.ClassInvite).To)
	}
	require.Greater(t, refusalCount, 1000)
}

func TestInvitesToAnOverloadedRegionAreShedWithoutAReply(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	f.setDelay(&relayRouter, time.Second)
	for range 2000 {
		f.now = f.now.Add(time.Millisecond)
		f.sendDown(phone, &firstLighthouse, wire.ClassInvite, 0)
	}
	require.Greater(t, f.network.GetCount(t, "region_overload"), 1000)
	for _, sent := range f.network.TakeSent() {
		require.Equal(t, relayRouter.ID, sent.To)
	}
}

// The only known fix would contradict the test above: see journal/bugs/full-uplink-gives-timeout.md.
func TestCallerLearnsThatItsInviteWasShed(t *testing.T) {
	knownissue.ExpectFailure(t, "invites that were neither forwarded nor refused", func(t *testing.T) {
		const inviteCount = 2000
		f := newFixture(t)
		phone := f.register(&firstLighthouse)
		f.setDelay(&relayRouter, time.Second)
		for range inviteCount {
			f.now = f.now.Add(time.Millisecond)
			f.sendDown(phone, &firstLighthouse, wire.ClassInvite, 0)
		}
		require.Zero(t, inviteCount-len(f.network.TakeSent()), "invites that were neither forwarded nor refused")
	})
}

func TestDelayIsReportedOnlyIfEveryLighthouseGroupIsSlow(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	getReportedDelay := func() time.Duration {
		f.now = f.now.Add(time.Second)
		f.sendDown(phone, &firstLighthouse, wire.ClassInCall, 0)
		var down wire.Down
		require.True(t, down.Parse(f.network.TakeOne(t).Payload, topology.Relay))
		return down.Delay
	}
	f.setDelay(&firstLighthouse, time.Second)
	require.Zero(t, getReportedDelay())
	f.setDelay(&secondLighthouse, 50*time.Millisecond)
	require.InDelta(t, 50*time.Millisecond, getReportedDelay(), float64(time.Millisecond))
}

func TestIdleRegionalGroupHidesNoOverloadOfTheCore(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	f.network.View.Neighbors[2].Home = 1
	f.SetView(f.now, f.network.View)
	f.setDelay(&firstLighthouse, 50*time.Millisecond)
	f.now = f.now.Add(time.Second)
	f.sendDown(phone, &firstLighthouse, wire.ClassInCall, 0)
	var down wire.Down
	require.True(t, down.Parse(f.network.TakeOne(t).Payload, topology.Relay))
	require.InDelta(t, 50*time.Millisecond, down.Delay, float64(time.Millisecond))
}

func FuzzHandleFrame(f *testing.F) {
	f.Add(make([]byte, 300), uint8(wire.ClassRegister))
	f.Add(make([]byte, 300), uint8(wire.ClassInvite))
	f.Fuzz(func(t *testing.T, data []byte, class uint8) {
		spine := newFixture(t)
		for _, from := range []*topology.Router{&relayRouter, &firstLighthouse} {
			spine.HandleFrame(0, node.Frame{From: from, Class: wire.Class(class) % wire.ClassCount, Deadline: clock.Never, Payload: data})
		}
		for _, sent := range spine.network.TakeSent() {
			if sent.To == firstLighthouse.ID { // The link authenticates a lighthouse's control frames, such as its epoch.
				require.Equal(t, wire.ClassControl, wire.Class(class)%wire.ClassCount, "class of the received frame")
				require.Equal(t, wire.ClassControl, sent.Class, "class of the reply")
				continue
			}
			require.Equal(t, wire.ReasonStaleKey, spine.parseRefusal(sent).Reason, "only a refusal answers an unauthenticated frame")
		}
	})
}

func TestLoginBacklogIsReportedDownwardAndNotToLighthouses(t *testing.T) {
	f := newFixture(t)
	phone := f.register(&firstLighthouse)
	envelope := wire.SpineEnvelope{Uplink: phone.uplink, Sealed: phone.key.Seal(nil, crypt.Uplink, innerPayload)}
	up := wire.Up{Flags: wire.FlagLoginBacklog, Route: relayHandle, Payload: envelope.Append(nil, wire.ClassInCall)}
	f.HandleFrame(f.now, node.Frame{From: &relayRouter, Class: wire.ClassInCall, Deadline: f.now.Add(f.lifetime), Payload: up.Append(nil, topology.Relay)})
	require.True(t, up.Parse(f.network.TakeOne(t).Payload, topology.Spine))
	require.Zero(t, up.Flags)

	for _, expected := range []wire.Flags{wire.FlagLoginBacklog, 0} {
		f.sendDown(phone, &firstLighthouse, wire.ClassInCall, 0)
		var down wire.Down
		require.True(t, down.Parse(f.network.TakeOne(t).Payload, topology.Relay))
		require.Equal(t, expected, down.Flags)
		f.now = f.now.Add(time.Second)
	}
}
