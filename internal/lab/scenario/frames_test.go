package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// appearance is what a portal or relay sees of a downward frame.
type appearance struct {
	class wire.Class
	flags wire.Flags
	size  int
}

func listAppearances(t *testing.T, network *simnet.Network, action func()) (appearances []appearance) {
	t.Helper()
	frames := network.Copy(simnet.AtHop(simnet.SpineToRelay), simnet.IsSignaling)
	action()
	frames.Remove()
	for _, frame := range frames.Messages {
		var down wire.Down
		require.True(t, down.Parse(frame.Data, topology.Relay))
		appearances = append(appearances, appearance{frame.Class, down.Flags, len(down.Payload) - crypt.LayerOverhead})
	}
	return slices.Compact(appearances)
}

func TestRegistrationsAndTheirRepliesLookAlike(t *testing.T) {
	t.Parallel()
	network, alice, _ := startPair(t)
	requests := network.Copy(simnet.AtHop(simnet.PortalToRelay), isRegistration)
	requireUsualReplies := func(name string, action func()) {
		expected := []appearance{{wire.ClassInCall, wire.FlagRegistered, wire.RegistrationReplySize}}
		appearances := listAppearances(t, network, func() { action(); network.Run(2 * time.Second) })
		for index := range appearances {
			appearances[index].flags &^= wire.FlagRetransmission // It repeats the flag of the request.
		}
		require.Equal(t, expected, slices.Compact(appearances), name)
	}
	requireUsualReplies("roam", func() { alice.Roam(2) })
	requireUsualReplies("logout", func() {
		require.NoError(t, alice.Logout())
		network.WaitUntil(hasEvent(alice, phone.EventLoggedOut))
	})
	tablet := alice.AddDevice()
	requireUsualReplies("login with a conflict", func() { network.Register(tablet) })

	group := network.GetGroup(topology.Lighthouse, alice.Identity.Group)
	for _, member := range group {
		member.Crash()
	}
	network.Run(5 * time.Second)
	requireUsualReplies("no member", func() { tablet.Roam(2) })
	group[0].Restart()
	network.Run(5 * time.Second)
	requireUsualReplies("no leader", func() { tablet.Roam(1) })
	for _, member := range group[1:] {
		member.Restart()
	}

	for _, request := range requests.Messages {
		require.Len(t, request.Data, len(requests.Messages[0].Data))
	}
}

func TestRefusalOfAWakeLooksLikeItsReply(t *testing.T) {
	t.Parallel()
	var replies []appearance
	for _, isGroupDown := range []bool{false, true} {
		network, caller, _ := startSleepingWideAreaPair(t)
		if isGroupDown {
			applyToAll(network.GetGroup(topology.Lighthouse, caller.Identity.Group), (*simnet.Router).Crash)
		}
		network.Run(time.Second)
		replies = append(replies, listAppearances(t, network, func() { caller.WakeToCall(); network.Run(time.Second / 2) })[0])
	}
	require.Equal(t, replies[0], replies[1])
}

func TestRefusalOfAnInviteLooksLikeItsReceipt(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	invites := network.Copy(simnet.AtHop(simnet.SpineToLighthouse), isInvite).Limit(1)
	receipt := appearance{wire.ClassInCall, wire.FlagBestEffort, wire.CallReplySize}
	require.Contains(t, listAppearances(t, network, func() { network.WaitUntil(alice.Call(bob).HasRingback) }), receipt,
		"wire.CallReplySize must follow the size of a receipt")

	responses := network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay))
	appearances := listAppearances(t, network, func() {
		for range admission.SenderLimits[wire.ClassInvite] + 1 {
			invites.Release()
		}
		network.Run(time.Second)
	})
	responses.Remove()
	require.Equal(t, []appearance{receipt}, slices.Compact(slices.DeleteFunc(appearances, func(a appearance) bool { return a.class == wire.ClassInvite })))
}

// TestBytesOnTheUplink logs the figures in journal/lean-frames.md.
func TestBytesOnTheUplink(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	for _, test := range []struct{ descriptionSize, byteLimit int }{{64, 3700}, {300, 5000}, {1500, 11_000}, {6000, 35_500}} {
		frames := network.Copy(simnet.IsSignaling, func(message *simnet.Message) bool {
			return message.GetHop() == simnet.RelayToSpine || message.GetHop() == simnet.SpineToRelay
		})
		call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: test.descriptionSize})
		network.WaitUntil(call.HasRingback)
		require.NoError(t, call.Answer())
		network.WaitUntil(call.IsConnected)
		requireHangup(t, network, call, phone.SideCaller)
		frames.Remove()
		byteCount := 0
		for _, frame := range frames.Messages {
			byteCount += len(frame.Data)
		}
		t.Logf("descriptions of %d bytes: %d frames, %d bytes", test.descriptionSize, len(frames.Messages), byteCount)
		assert.Greater(t, byteCount, 4*test.descriptionSize)
		assert.Less(t, byteCount, test.byteLimit)
	}
}
