package queue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

const remainingDeclineTime = 10 * time.Second

// startAfterDecline returns a script whose only operator has rejected session 1, remainingDeclineTime before the expiry of that rejection.
func startAfterDecline(t *testing.T, address string) (*script, Effect) {
	s := newScript(t, testConfig, "first")
	s.Join(s.now, 1, address, 0)
	referral := s.takeEffect(EffectReferral)
	s.HandleResult(s.now, 1, referral.Serial, hotline.ResultDeclined)
	s.run(timing.OperatorDeclineMemory - remainingDeclineTime)
	return s, referral
}

func TestNewRequestOfARejectedCallerWaitsOnlyForTheRestOfTheRejection(t *testing.T) {
	for kind, addRequest := range map[EffectKind]func(*script){
		EffectReferral: func(s *script) { s.Join(s.now, 2, "caller", 0) },
		EffectCallback: func(s *script) { s.RequestCallback(s.now, "caller", 0) },
	} {
		s, _ := startAfterDecline(t, "caller")
		s.Leave(s.now, 1, true)
		addRequest(s)
		s.run(remainingDeclineTime - timing.HotlineTick)
		require.Empty(t, s.takeEffects(kind), "the operator's phone would refuse the referral")
		s.run(timing.HotlineTick)
		s.takeEffect(kind)
		require.Empty(t, s.operators["first"].declinedCallers)
	}
}

func TestRejectionOfAWithheldCallerDelaysNoOtherCall(t *testing.T) {
	s, _ := startAfterDecline(t, "")
	require.Equal(t, SessionID(2), s.join(2, EffectReferral).Session)
}

func TestMediaRejectionDelaysNoNewCall(t *testing.T) {
	s := newScript(t, testConfig, "first")
	s.Join(s.now, 1, "caller", 0)
	referral := s.takeEffect(EffectReferral)
	s.HandleMediaRejection(1, referral.Serial)
	s.HandleResult(s.now, 1, referral.Serial, hotline.ResultDeclined)
	s.run(timing.OperatorRingPause)
	s.Join(s.now, 2, "caller", 0)
	s.takeEffect(EffectReferral)
}

func TestRestartDoesNotExtendARejection(t *testing.T) {
	knownissue.ExpectFailure(t, "the caller waits beyond the expiry of the rejection", func(t *testing.T) {
		t.Helper()
		s, first := startAfterDecline(t, "caller")
		s = s.startOtherInstance()
		s.Join(s.now, 1, "caller", first.Key)
		for _, referral := range s.takeEffects(EffectReferral) { // The operator's phone refuses it.
			s.HandleResult(s.now, 1, referral.Serial, hotline.ResultDeclined)
		}
		s.run(2 * remainingDeclineTime)
		require.NotEmpty(t, s.takeEffects(EffectReferral), "the caller waits beyond the expiry of the rejection")
	})
}
