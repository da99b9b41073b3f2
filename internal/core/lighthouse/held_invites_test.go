package lighthouse

import (
	"reflect"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func holdLargestInvite(h *heldInvites, attemptNumber, calleeNumber int) push.AttemptID {
	attempt := push.AttemptID{byte(attemptNumber), byte(attemptNumber >> 8), 1}
	header := recentDelivery{attempt: attempt, recipient: identity.ID{byte(calleeNumber), byte(calleeNumber >> 8)}}
	for index := range maxHeldFragments + 1 {
		body := [signaling.MaxBodySize]byte{0: 1, 17: byte(index), 18: maxHeldFragments + 1}
		h.addFragment(1, &header, body[:])
	}
	return attempt
}

func TestHeldInvitesAreBoundedAndExpire(t *testing.T) {
	h := newHeldInvites()
	other := holdLargestInvite(h, 0, 0)
	for number := 1; number < 10_000; number++ {
		holdLargestInvite(h, number, 1)
	}
	require.Equal(t, maxHeldPerCallee+1, h.byAttempt.Len())
	require.NotNil(t, h.byAttempt.Get(other), "the callers of one phone must not evict another's invite")

	for number := 10_000; number < 20_000; number++ {
		holdLargestInvite(h, number, number)
	}
	require.InDelta(t, maxHeldSize, h.size, heldInviteOverhead+maxHeldFragments*signaling.MaxBodySize)
	require.LessOrEqual(t, h.size, maxHeldSize)

	require.Equal(t, clock.Never, h.removeExpired(clock.Time(1).Add(timing.InviteHoldTime)))
	require.Zero(t, h.size+h.byAttempt.Len()+h.byCallee.Len())
}

// A Go map keeps a deleted key that has no pointer.
func TestNoGoMapHoldsTheKeysOfExpiredInvites(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[heldInvites]()) {
		require.NotEqual(t, reflect.Map, field.Type.Kind(), "heldInvites.%s must be an erasable.Map", field.Name)
	}
}

func TestHeapOfShortInvitesStaysWithinTheBound(t *testing.T) {
	readHeapSize := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	initialSize, h := readHeapSize(), newHeldInvites()
	for number := range 60_000 {
		key := [2]byte{byte(number), byte(number >> 8)}
		header := recentDelivery{attempt: push.AttemptID{key[0], key[1], 1}, recipient: identity.ID{key[0], key[1]}}
		h.addFragment(1, &header, signaling.PadBody([]byte{1, 18: 1, 319: 0}))
	}
	require.LessOrEqual(t, readHeapSize()-initialSize, maxHeldSize)
	require.Less(t, h.byAttempt.Len(), 60_000)
}

func TestCancelErasesAllButTheFirstFragment(t *testing.T) {
	h := newHeldInvites()
	h.cancel(holdLargestInvite(h, 0, 0))
	holdLargestInvite(h, 0, 0)
	require.Equal(t, heldInviteOverhead+signaling.MaxBodySize, h.size)
}

func FuzzNotice(f *testing.F) {
	encode := func(message *notice) []byte {
		return codec.Append(nil, message.transcode)
	}
	for kind := noticeSuspended; kind <= noticeTokenGone; kind++ {
		f.Add(encode(&notice{kind: kind, phone: identity.ID{1}, version: 2, tokenID: 3, attempt: push.AttemptID{4}}))
	}
	f.Fuzz(func(t *testing.T, source []byte) {
		var message notice
		if message.parse(source) {
			require.Equal(t, codec.SkipOptions(source), encode(&message))
		}
	})
}

func FuzzInviteCopy(f *testing.F) {
	encode := func(message *inviteCopy) []byte {
		return codec.Append(nil, message.transcode)
	}
	f.Add(encode(&inviteCopy{body: signaling.PadBody([]byte{1, 18: 1})}))
	f.Fuzz(func(t *testing.T, source []byte) {
		var message inviteCopy
		if message.parse(source) {
			require.Equal(t, codec.SkipOptions(source), encode(&message))
			newHeldInvites().addFragment(1, &message.header, message.body)
		}
	})
}

func FuzzStandbyRequest(f *testing.F) {
	f.Add(codec.Append(nil, (&standbyRequest{spineGroup: 1, payload: []byte{2}}).transcode))
	f.Fuzz(func(t *testing.T, source []byte) {
		var request standbyRequest
		if request.parse(source) {
			require.Equal(t, codec.SkipOptions(source), codec.Append(nil, request.transcode))
		}
	})
}
