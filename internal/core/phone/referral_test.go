package phone

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var (
	referrer   = newMember(3, "Hotline")
	sampleNote = ReferralNote{1, 2, 3}
)

// referToPhone returns a referral of creator to the phone of f, which accepts those of referrer.
func (f *fixture) referToPhone(creator Config) []byte {
	f.host.config.GetReferrer = func() (identity.Address, bool) { return referrer.Certificate.GetAddress(), true }
	source := Phone{host: f.host, config: creator, directory: f.phone.directory}
	encoded, err := source.CreateReferral(bob.Certificate.GetAddress(), sampleNote)
	require.NoError(f, err)
	return encoded
}

// openReferredAttempt seals caller's invite for encoded, after edit, and opens it at the phone of f.
func (f *fixture) openReferredAttempt(encoded []byte, caller Config, isWithheld bool, edit func(*referral)) (Caller, bool) {
	parsed, _, err := f.phone.parseReferral(referrer.PrivateKey.GetID(), encoded)
	require.NoError(f, err)
	edit(parsed)
	key, isOpened := groupKey.Decapsulate(crypt.Encapsulation(parsed.routes[0].box[1:]), "mist/2 callee box")
	require.True(f, isOpened)
	id, mask := parsed.id, signaling.DeriveBoxMask(&key)
	mask.MaskCallID(&id)
	_, parts, ok := sealInvite(parsed.id, &Attempt{referral: parsed, WithholdCallerID: isWithheld, Timeout: time.Minute}, &caller, f.random)
	require.True(f, ok)
	invite, ok := f.phone.openInvite(id, isWithheld, parts[0])
	return invite.caller, ok
}

func TestReferralAuthenticatesTheCallerAndTheReferrer(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	encoded, keep := f.referToPhone(referrer), func(*referral) {}
	origin := &incoming.Referral{Referrer: referrer.Certificate.GetAddress(), Note: sampleNote}
	caller, ok := f.openReferredAttempt(encoded, alice, false, keep)
	require.True(t, ok)
	require.Equal(t, Caller{ID: alice.PrivateKey.GetID(), DisplayName: "Alice", Referral: origin}, caller)
	caller, ok = f.openReferredAttempt(encoded, alice, true, keep)
	require.True(t, ok)
	require.Equal(t, Caller{Withheld: true, Referral: origin}, caller)

	_, ok = f.openReferredAttempt(encoded, Config{PrivateKey: referrer.PrivateKey, Certificate: alice.Certificate}, false, keep)
	require.False(t, ok, "the referrer presents another member's certificate")
	_, ok = f.openReferredAttempt(f.referToPhone(alice), alice, false, keep)
	require.False(t, ok, "another member has made the referral")
	for name, edit := range map[string]func(*referral){
		"another call ID": func(r *referral) { r.id[len(r.id)-1]++ },
		"another note":    func(r *referral) { r.note[0]++ },
		"an ordinary key": func(r *referral) { r.blindedKey = [32]byte(bob.PrivateKey.GetNoiseKey().Public) },
	} {
		_, ok = f.openReferredAttempt(encoded, alice, false, edit)
		require.False(t, ok, name)
	}
}

func TestReferralsShareNoBytesWithTheCalleeOrEachOther(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	encoded, id := f.referToPhone(referrer), bob.PrivateKey.GetID()
	for _, other := range [][]byte{id[:], bob.PrivateKey.GetNoiseKey().Public, f.referToPhone(referrer)} {
		for offset := range len(other) - 8 { // The home, the group and its key generation take 6 bytes.
			require.False(t, bytes.Contains(encoded, other[offset:offset+8]))
		}
	}
}

func TestReferredAttemptUsesTheReferrersBoxAndMayExceedTheLimit(t *testing.T) {
	f, request := newRegisteredFixture(t)
	encoded := f.referToPhone(referrer)
	_, route, err := f.phone.parseReferral(referrer.PrivateKey.GetID(), encoded)
	require.NoError(t, err)
	f.phone.SetReservedCallCount(1)
	_, err = f.phone.Call(f.now, Attempt{Referral: encoded})
	require.ErrorIs(t, err, ErrTooManyCalls)
	id, err := f.phone.Call(f.now, Attempt{Referral: encoded, IsAuxiliary: true})
	require.NoError(t, err)
	invite := f.takeSubmission(request, signaling.KindInvite)
	require.Equal(t, route.box, invite.Callee)
	require.EqualValues(t, formInvite, invite.Body[0])
	otherID, err := f.phone.Call(f.now, Attempt{Referral: encoded, IsAuxiliary: true})
	require.NoError(t, err, "a refusal would show the referrer that one phone has both calls")
	require.NotEqual(t, id, otherID)
}

func TestReferrerCannotTryEachGroupForTheCallersOwn(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	directory := *f.phone.directory
	directory.Homes = []topology.HomeDirectory{{ID: 1, Lighthouses: []topology.GroupKey{{ID: 99}}}}
	directory.Lighthouses = slices.Clone(directory.Lighthouses)
	for id := range topology.GroupID(10) {
		directory.Lighthouses = append(directory.Lighthouses, topology.GroupKey{ID: 100 + id})
	}
	f.phone.directory = &directory
	var acceptedCount int
	for _, first := range directory.Lighthouses {
		for _, transits := range [][]topology.GroupKey{{first}, {first, directory.Lighthouses[0]}, f.phone.listTransitGroups(referrer.PrivateKey.GetID(), 99)} {
			r := referral{home: 1, routes: []peerRoute{{groupKey: topology.GroupKey{ID: 99}}}}
			for _, key := range transits {
				r.routes = append(r.routes, peerRoute{groupKey: key})
			}
			_, route, err := f.phone.parseReferral(referrer.PrivateKey.GetID(), codec.Append(nil, r.transcode))
			if err == nil {
				acceptedCount++
				require.Equal(t, f.phone.listTransitGroups(referrer.PrivateKey.GetID(), 99), transits)
				c := call{phone: &f.phone, invite: &outgoingInvite{inviteRoute: route}}
				require.True(t, c.selectTransitRoute(f.now))
				require.NotZero(t, c.invite.groupKey.ID)
				require.False(t, f.phone.isOwnGroup(c.invite.groupKey.ID))
			}
		}
	}
	require.NotZero(t, acceptedCount)
}

func FuzzParseReferral(f *testing.F) {
	f.Add(append(make([]byte, 114), append([]byte{1}, make([]byte, 2+len(signaling.Box{}))...)...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fixture, _ := newRegisteredFixture(t)
		if _, err := fixture.phone.Call(fixture.now, Attempt{Referral: append([]byte{}, encoded...)}); err == nil {
			fixture.run(time.Second)
		}
	})
}

// An operator's driver ignores every referral that is older than the latest ring.
func TestReferredCallerGetsALostHangUpAfterItsReferralHasBecomeOld(t *testing.T) {
	for _, delay := range []time.Duration{timing.CallLinger / 2, 4 * timing.CallLinger} {
		for _, origin := range []*incoming.Referral{nil, {Note: sampleNote}} {
			f, request := newRegisteredFixture(t)
			id, caller := f.connectIncomingCall(request)
			c := f.phone.calls.findCall(id)
			c.peer.Referral = origin
			require.NoError(t, f.phone.Hangup(f.now, id))
			f.run(delay)
			f.takeRecordKinds(request, caller) // These are lost.
			f.setScreening(ScreeningIgnore)
			probe := caller.sealRecord(nil, nil, id, &record{kind: recordProbe})
			if c.isHidden() {
				signaling.MaskBodyPrefix(probe, c.lighthouseTag)
			}
			f.deliver(request, signaling.Delivery{Kind: signaling.KindInCall, Body: probe})
			f.run(0)
			require.Equal(t, origin != nil, slices.Contains(f.takeRecordKinds(request, caller), recordHangup), "after %s", delay)
		}
	}
}
