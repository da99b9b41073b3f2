package phone

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func (f *fixture) roam() *openedRequest {
	require.NoError(f, f.phone.ChangeNetwork(f.now, 1))
	return f.takeRequest()
}

func TestTakeoverRetriesOnlyUntilItHasCommitted(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.phone.Login(f.now, 1, true))
	first := f.takeRequest()
	require.False(t, first.isResumed)
	f.reply(first, signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 4, Tenure: 3, Incarnation: 7})

	second := f.takeRequest()
	require.True(t, second.isResumed)
	require.EqualValues(t, 4, second.ExpectedVersion)
	require.NotEqual(t, first.RequestID, second.RequestID)
	require.NotEqual(t, first.spineKey, second.spineKey)
	f.reply(second, signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 5, Tenure: 3, Incarnation: 7})
	f.reply(f.takeRequest(), signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 7, Tenure: 7, Incarnation: 8})
	require.Empty(t, f.takeEvents())

	last := f.takeRequest()
	require.True(t, last.Takeover && last.ExpectedVersion == 7)
	f.reply(last, signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: 8, Tenure: 8, Incarnation: last.Incarnation})
	f.reply(last, signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 9, Tenure: 9, Incarnation: 9})
	require.Equal(t, []string{"superseded"}, f.takeEvents())
}

func TestAccessLinkDoesNotRepeatACancelledTakeover(t *testing.T) {
	for name, logsOut := range map[string]bool{"login": false, "logout": true} {
		t.Run(name, func(t *testing.T) {
			f, _ := newRegisteredFixture(t)
			f.outbox = nil
			require.NoError(t, f.phone.Login(f.now, 1, true))
			require.NotEmpty(t, f.outbox)
			f.outbox = nil // The access link loses the first transmission.
			if logsOut {
				require.NoError(t, f.phone.Logout(f.now))
			}
			f.phone.CancelTakeover(f.now)
			f.run(3 * time.Second)
			frames := f.takeFrames(wire.ClassRegister)
			require.NotEmpty(t, frames)
			for _, frame := range frames {
				f.frames = []*sentFrame{frame}
				require.False(t, f.takeRequest().Takeover)
			}
		})
	}
}

func TestOnlyALoginSetsTakeover(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.phone.Login(f.now, 1, true))
	login := f.takeRequest()
	require.True(t, login.Takeover)
	f.acknowledge(login, 1)
	roam := f.roam()
	require.False(t, roam.Takeover)
	f.reply(roam, signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 2, Tenure: 2, Incarnation: 7})
	require.Equal(t, []string{"registered", "superseded"}, f.takeEvents())
}

func TestConflictWithTheOwnIncarnationIsRetriedAndKeepsCalls(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	f.roam() // It commits as version 2, and its reply is lost.
	request := f.roam()
	f.reply(request, signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 2, Tenure: 1, Incarnation: request.Incarnation})
	retry := f.takeRequest()
	require.EqualValues(t, 2, retry.ExpectedVersion)
	f.acknowledge(retry, 3)
	require.Equal(t, []string{"registered"}, f.takeEvents())
	require.Equal(t, 1, f.phone.GetCallCount())
}

func TestRequestThatNamesOnlyASilentPortalIsReplaced(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	var firstPortal topology.RouterID
	f.handleInitiation = func(portal topology.RouterID, initiation *access.Packet) *access.Packet {
		firstPortal = cmp.Or(firstPortal, portal)
		if portal == firstPortal || initiation.Cookie != (access.Cookie{}) {
			return nil
		}
		return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{1}, RetryAfter: timing.MaxRetryAfter - time.Second}
	}
	require.NoError(t, f.phone.ChangeNetwork(f.now, 1))
	f.run(timing.RoamPortalWait)
	first := f.takeRequest()
	require.NotEqual(t, bothAttachments, f.phone.registration.request.route.attachments)
	// The binding now depends on firstPortal alone, so the phone keeps it however long it is silent.
	committed := signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: 2, Tenure: 1, Incarnation: first.Incarnation}
	f.silentPortal = firstPortal
	f.phone.ProbePortal(f.now, firstPortal)
	for f.phone.visit.getEstablished() != bothAttachments {
		f.reply(first, committed)
		f.run(time.Second)
	}
	f.run(2 * timing.FenceSchedule[0])
	second := f.takeRequest()
	require.NotEqual(t, first.RequestID, second.RequestID)
}

func TestStaleReplyAndNoticeAreIgnored(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	request := f.roam()
	f.acknowledge(request, 5)
	f.deliver(request, signaling.Delivery{Kind: signaling.KindRefusal, Version: 1, Tenure: 1, Refusal: wire.Refusal{Reason: wire.ReasonSuperseded}})
	f.reply(f.roam(), signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 4, Tenure: 4, Incarnation: 7})
	require.Equal(t, []string{"registered"}, f.takeEvents())
	require.Empty(t, f.takeFrames(wire.ClassRegister))
}

func TestPhoneRegistersAgainAfterItsGroupLostTheBinding(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	request, start := f.roam(), f.now
	for request.ExpectedVersion != 0 {
		require.Less(t, f.now.Sub(start), time.Minute)
		f.reply(request, signaling.RegistrationReply{Status: signaling.StatusConflict})
		f.run(timing.FrameLifetime)
		request = f.takeRequest()
	}
	f.acknowledge(request, 1)
	require.Equal(t, []string{"registered"}, f.takeEvents())
}

func TestRoutersBelowTheLighthouseCannotEndARegistration(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	request := f.roam()
	for _, reason := range []wire.Reason{wire.ReasonSuperseded, wire.ReasonDenied, wire.ReasonGone} {
		f.refuse(request.sentFrame, reason, 0)
		// A spine holds the phone-spine key, so it can forge any response that is not sealed.
		f.refuseEnvelope(request, wire.Refusal{Reason: reason})
	}
	require.Equal(t, StateRegistered, f.phone.GetState())
	f.deliver(request, signaling.Delivery{Kind: signaling.KindRefusal, Refusal: wire.Refusal{Reason: wire.ReasonDenied}})
	require.Equal(t, []string{"denied"}, f.takeEvents())
}

func TestRefusalOfACommittedRequestSparesCalls(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	request := f.roam()
	f.reply(request, signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: 2, Tenure: 1, Incarnation: request.Incarnation})
	f.callAlice()
	f.run(time.Second)
	f.refuseEnvelope(request, wire.Refusal{Reason: wire.ReasonOverload, RetryAfter: 10 * time.Second})
	f.run(4 * time.Second)
	require.Empty(t, f.takeEvents())
	require.Empty(t, f.takeFrames(wire.ClassRegister), "the request did not wait for its RetryAfter")
}

func TestRefusedRequestWaitsForRetryAfter(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	request := f.roam()
	f.refuse(request.sentFrame, wire.ReasonOverload, 10*time.Second)
	f.run(15 * time.Second)
	require.InDelta(t, 10*time.Second, f.takeFrames(wire.ClassRegister)[0].time.Sub(request.time), float64(5*time.Second))
}

func TestStaleResumeHandleFallsBackToAFullRequest(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	request := f.roam()
	require.True(t, request.isResumed)
	f.refuseEnvelope(request, wire.Refusal{Reason: wire.ReasonStaleKey})
	require.False(t, f.takeRequest().isResumed)
}

func TestStaleUplinkHandleIsReplaced(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonStaleKey, 0)
	require.EqualValues(t, 1, f.takeRequest().ExpectedVersion)
}

func TestEachVisitDrawsItsSpineGroupAndPortalsAnew(t *testing.T) {
	f, previous := newRegisteredFixture(t)
	const visitCount = 400
	sameGroupCount, samePortalCount := 0, 0
	for version := range uint64(visitCount) {
		portal := f.phone.GetPortals()[0]
		request := f.roam()
		if request.SpineGroup == previous.SpineGroup {
			sameGroupCount++
		}
		if f.phone.GetPortals()[0] == portal {
			samePortalCount++
		}
		previous = request
		f.acknowledge(request, 2+version)
	}
	require.InDelta(t, visitCount/2, sameGroupCount, visitCount/10)
	require.InDelta(t, visitCount/4, samePortalCount, visitCount/10)
}

func TestSilentSpineGroupIsLeft(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	first := f.roam()
	f.run(8 * time.Second)
	require.NotEqual(t, first.SpineGroup, f.takeRequest().SpineGroup)
}

func TestLighthouseOutageChangesNeitherSpineGroupNorPortals(t *testing.T) {
	for _, kind := range []wire.DownlinkKind{wire.DownlinkSpineRefusal, wire.DownlinkLighthouseRefusal} {
		for _, isCommitted := range []bool{false, true} {
			f, _ := newRegisteredFixture(t)
			request := f.roam()
			if isCommitted {
				f.reply(request, signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: 2, Tenure: 1, Incarnation: request.Incarnation})
			}
			portals, refusal := f.phone.GetPortals(), wire.Refusal{Reason: wire.ReasonUnavailable}
			for range 300 {
				f.sendDownlink(request, (&wire.SpineDownlink{Kind: kind, Payload: refusal.Append(nil)}).Append(nil))
				f.run(time.Second)
			}
			require.Equal(t, request.Payload, f.takeRequest().Payload)
			require.Equal(t, portals, f.phone.GetPortals())
		}
	}
}

func TestBindingIsRefreshedPeriodicallyAndReplacedWithinTheHandleEpoch(t *testing.T) {
	f, first := newRegisteredFixture(t)
	f.run(time.Hour)
	frames := f.takeFrames(wire.ClassRegister)
	requestIndex := slices.IndexFunc(frames, func(frame *sentFrame) bool { return len(frame.Payload) == len(first.Payload) })
	require.InDelta(t, 40*time.Minute, frames[requestIndex].time.Sub(first.time), float64(10*time.Minute))
	require.GreaterOrEqual(t, requestIndex, 2)
	require.InDelta(t, timing.BindingRefreshInterval, frames[1].time.Sub(frames[0].time), float64(timing.KeepaliveInterval))
}

func TestNewKeyGenerationCausesARegistration(t *testing.T) {
	for name, test := range map[string]struct {
		change                  func(*topology.Directory)
		isRegistered, isResumed bool
	}{
		"none":                     {func(*topology.Directory) {}, false, false},
		"epoch":                    {func(d *topology.Directory) { d.HandleEpoch /= 2 }, true, true},
		"relay":                    {func(d *topology.Directory) { d.Regions[0].KeyGeneration++ }, true, true},
		"spine":                    {func(d *topology.Directory) { d.Spines[0].Generation, d.Spines[1].Generation = 1, 1 }, true, true},
		"lighthouse":               {func(d *topology.Directory) { d.Lighthouses[0].Generation++ }, true, false},
		"another lighthouse group": {func(d *topology.Directory) { d.Lighthouses = append(d.Lighthouses, topology.GroupKey{ID: 2}) }, true, true},
		"removed spine groups":     {func(d *topology.Directory) { d.Spines[0].ID, d.Spines[1].ID = 3, 4 }, true, true},
		"another slot":             {func(d *topology.Directory) { id := bob.PrivateKey.GetID(); d.Slots[id.GetSlot()^1] = 2 }, true, true},
		"own slot": {func(d *topology.Directory) {
			d.Lighthouses[0].ID, d.Slots = 2, slices.Repeat([]topology.GroupID{2}, topology.SlotCount)
		}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newRegisteredFixture(t)
			directory := newDirectory()
			test.change(directory)
			f.host.SetDirectory(directory)
			f.phone.Advance(f.now)
			window := timing.KeyRefreshWindow
			if slices.Contains([]string{"another lighthouse group", "another slot", "own slot"}, name) {
				window = timing.MoveRefreshWindow
			}
			for ; window > 0 && len(f.frames) == 0; window -= time.Second {
				f.run(time.Second)
			}
			require.Equal(t, test.isRegistered, len(f.frames) > 0)
			require.Equal(t, test.isResumed, test.isRegistered && f.takeRequest().isResumed)
		})
	}
}

func TestVisitsShareNoBytes(t *testing.T) {
	f, login := newRegisteredFixture(t)
	f.callAlice()
	before := []*sentFrame{login.sentFrame, f.takeFrame(wire.ClassInvite)}
	roam := f.roam()
	f.run(time.Second)
	require.Empty(t, f.takeFrames(wire.ClassInvite), "the old uplink handle was used")
	f.acknowledge(roam, 2)

	const windowSize = 8
	for _, later := range []*sentFrame{roam.sentFrame, f.takeFrame(wire.ClassInvite)} {
		for _, earlier := range before {
			require.NotEqual(t, earlier.Tag, later.Tag)
			for start := range len(earlier.Payload) - windowSize {
				require.False(t, bytes.Contains(later.Payload, earlier.Payload[start:start+windowSize]))
			}
		}
	}
}

func TestAcknowledgmentErasesThePreviousKeys(t *testing.T) {
	f, first := newRegisteredFixture(t)
	f.host.config.ScreenCaller = func(*Phone, Caller) Screening { return ScreeningRefuse }
	require.NoError(t, f.phone.Login(f.now, 1, false))
	second := f.takeRequest()
	f.reply(second, signaling.RegistrationReply{Status: signaling.StatusCommitted, Version: 2, Tenure: 1, Incarnation: second.Incarnation})
	invite, _, _ := f.newInvite()
	f.deliver(first, invite)
	require.Len(t, f.takeSubmissions(second, signaling.KindInCall), 1)

	f.acknowledge(second, 2)
	invite, _, _ = f.newInvite()
	f.deliver(first, invite)
	require.Empty(t, f.takeSubmissions(second, signaling.KindInCall))
}

func TestRetiredGroupKeyMakesThePhoneFetchTheDirectory(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	request := f.roam()
	f.directoryVersion, f.signedDirectory = 2, []byte{1}
	f.refuse(request.sentFrame, wire.ReasonStaleKey, 0)
	require.Equal(t, []string{"directory_fetched"}, f.takeEvents())

	directory := newDirectory()
	directory.Spines[0].Generation, directory.Spines[1].Generation = 1, 1
	f.host.SetDirectory(directory)
	f.phone.Advance(f.now)
	require.NotEqual(t, request.RequestID, f.takeRequest().RequestID)
}

func TestRoamPresentsARenewedCertificateAndKeepsCalls(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.callAlice()
	renewed := bob.Certificate
	renewed[len(renewed)-1]++
	f.host.config.ReloadCertificate = func(certificate *identity.Certificate) { *certificate = renewed }
	f.refuseEnvelope(f.roam(), wire.Refusal{Reason: wire.ReasonStaleKey})
	request := f.takeRequest()
	require.Equal(t, renewed, request.Certificate)
	f.acknowledge(request, 2)
	require.Equal(t, []string{"registered"}, f.takeEvents())
}

func TestCallsEndAndANewTenureStartsAfterPowerOff(t *testing.T) {
	f, first := newRegisteredFixture(t)
	f.callAlice()
	f.phone.PowerOff()
	f.login()
	require.Equal(t, []string{"timed_out power_off"}, f.takeEvents())
	require.NotEqual(t, first.Incarnation, f.takeRequest().Incarnation)
}

func TestLoginStopsWaitingForAPortalThatKeepsDeferringIt(t *testing.T) {
	f := newFixture(t)
	f.handleInitiation = func(_ topology.RouterID, initiation *access.Packet) *access.Packet {
		if len(f.sessions) == 0 {
			return nil
		}
		return &access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{1}, RetryAfter: 5 * time.Second}
	}
	startTime := f.now
	f.login()
	f.run(timing.MaxLoginDeferral)
	require.Equal(t, timing.MaxLoginDeferral, f.takeFrames(wire.ClassRegister)[0].time.Sub(startTime))
}
