package phone

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// newOutdatedFixture returns a phone whose directory does not list Alice's signer until updateDirectory.
func newOutdatedFixture(t *testing.T) (f *fixture, request *openedRequest, updateDirectory func()) {
	f, request = newRegisteredFixture(t)
	current := f.host.config.Directory
	outdated := *current
	otherSigner, _, err := ed25519.GenerateKey(f.random)
	require.NoError(t, err)
	outdated.Authorities = []ed25519.PublicKey{otherSigner}
	f.host.SetDirectory(&outdated)
	f.phone.Advance(f.now)
	f.run(5 * time.Second)
	f.frames = nil
	return f, request, func() {
		f.host.SetDirectory(current)
		f.phone.Advance(f.now)
		f.run(0)
	}
}

// deliverForgedInvite delivers an invite whose certificate no authority has signed.
func (f *fixture) deliverForgedInvite(request *openedRequest) {
	forger := alice
	forger.Certificate[identity.CertificateSize-1] ^= 1
	var id CallID
	f.random.Fill(id[:])
	_, parts, ok := sealInvite(id, newAttempt(false), &forger, f.random)
	require.True(f, ok)
	invite := body{form: formInvite, id: id, fragment: fragment{count: 1}, ciphertext: parts[0]}
	f.deliver(request, signaling.Delivery{Kind: signaling.KindInvite, Version: 1, Tenure: 1, Body: invite.append(nil)})
}

func TestCancelledInviteOfANewSignerIsShownAsMissed(t *testing.T) {
	f, request, updateDirectory := newOutdatedFixture(t)
	invite, id, _ := f.newInvite()
	f.deliver(request, invite)
	f.phone.calls.handleBlindCancel(f.now, path{}, id)
	f.run(0)
	require.Empty(t, f.takeEvents())
	updateDirectory()
	f.run(0)
	require.Equal(t, []string{EventMissedCall.String()}, f.takeEvents(), "the call was not shown")
}

func TestInviteOfANewSignerIsShownOnceWithoutARingOrAFrame(t *testing.T) {
	for _, directoryDelay := range []time.Duration{time.Second, timing.MaxKeepaliveInterval} {
		f, request, updateDirectory := newOutdatedFixture(t)
		f.phone.registration.pushState = &pushState{}
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
		f.deliver(request, invite)
		require.Equal(t, clock.Never, f.phone.calls.getNextTimer())
		f.run(directoryDelay)
		updateDirectory()
		f.run(newAttempt(false).Timeout + timing.MissedCallDelay)
		require.Equal(t, []string{EventMissedCall.String()}, f.takeEvents())
		require.Empty(t, f.frames)

		f.deliver(request, invite)
		f.run(time.Minute)
		require.Empty(t, f.takeEvents())
	}
}

func TestRetransmittedInviteOfANewSignerRingsAndIsNotShownAsMissed(t *testing.T) {
	f, request, updateDirectory := newOutdatedFixture(t)
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	f.run(10 * time.Second)
	updateDirectory()
	f.run(10 * time.Second)
	require.Empty(t, f.takeEvents())
	invite.Age = 20 * time.Second
	f.deliver(request, invite)
	require.Equal(t, []string{EventRing.String()}, f.takeEvents())
	f.run(time.Minute)
	require.NotContains(t, f.takeEvents(), EventMissedCall.String())
}

func TestInviteOfANewSignerIsScreenedAndRespectsATakeover(t *testing.T) {
	for name, configure := range map[string]func(*fixture){
		"ignored": func(f *fixture) {
			f.host.config.ScreenCaller = func(*Phone, Caller) Screening { return ScreeningIgnore }
		},
		"takeover": func(f *fixture) { f.phone.calls.memory.takeoverHorizon = f.now.Add(time.Second) },
	} {
		f, request, updateDirectory := newOutdatedFixture(t)
		f.phone.registration.pushState = &pushState{}
		configure(f)
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
		f.run(10 * time.Second)
		updateDirectory()
		f.run(time.Minute)
		require.Empty(t, f.takeEvents(), name)
		require.Empty(t, f.frames, name)
	}
}

func TestForgedInvitesEvictNothingAndAreErased(t *testing.T) {
	f, request, updateDirectory := newOutdatedFixture(t)
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	for range 2 * maxUnverifiedInvites {
		f.deliverForgedInvite(request)
	}
	require.Len(t, f.host.unverifiedInvites[&f.phone], maxUnverifiedInvites)
	require.Empty(t, f.phone.calls.memory.entries)
	updateDirectory()
	f.run(timing.CallMemoryRetention + timing.MaxKeepaliveInterval)
	require.Equal(t, []string{EventMissedCall.String()}, f.takeEvents())
	require.Empty(t, f.frames)
	require.Empty(t, f.host.unverifiedInvites)
}

func TestInviteOfANewSignerIsShownIfThePhoneClosesBeforeItsKeepalive(t *testing.T) {
	knownissue.ExpectFailure(t, "the call was not shown", func(t *testing.T) {
		f, request, updateDirectory := newOutdatedFixture(t)
		invite, id, _ := f.newInvite()
		f.deliver(request, invite)
		f.phone.calls.handleBlindCancel(f.now, path{}, id)
		f.phone.EndCalls(f.now, ReasonPowerOff)
		record := f.phone.EncodeShownCalls(f.now)
		f.phone.Initialize(f.host, bob)
		require.NoError(t, f.phone.RestoreShownCalls(f.now, record, 0))
		f.login()
		f.acknowledge(f.takeRequest(), 1)
		updateDirectory()
		f.run(time.Minute)
		require.Contains(t, f.takeEvents(), EventMissedCall.String(), "the call was not shown")
	})
}

func TestMissedCallIsScreenedAgainAtItsReport(t *testing.T) {
	for laterScreening, isShown := range map[Screening]bool{
		ScreeningIgnore: false, ScreeningRefuse: false, ScreeningRing: true, ScreeningBusy: true, ScreeningDefer: true,
	} {
		f, request, updateDirectory := newOutdatedFixture(t)
		f.phone.registration.pushState = &pushState{}
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
		updateDirectory()
		f.run(10 * time.Second)
		require.Empty(t, f.takeEvents())
		f.host.config.ScreenCaller = func(*Phone, Caller) Screening { return laterScreening }
		f.run(time.Minute)
		require.Equal(t, isShown, slices.Contains(f.takeEvents(), EventMissedCall.String()), laterScreening)
		require.Empty(t, f.frames)
	}
}
