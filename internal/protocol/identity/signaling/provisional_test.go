package signaling

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
)

func newRegistrationWithInvite(change func(*Registration, *Submission)) *Registration {
	registration := &Registration{Device: 1, Incarnation: 2, RequestID: 3}
	invite := &Submission{Kind: KindInvite, IsProvisional: true, Body: make([]byte, MaxProvisionalBodySize)}
	change(registration, invite)
	registration.Invite = invite.Append(nil)
	return registration
}

func TestRegistrationCarriesOnlyTheProvisionalFirstFragmentOrRefreshOfAWake(t *testing.T) {
	var parsed Registration
	valid := newRegistrationWithInvite(func(*Registration, *Submission) {})
	require.True(t, parsed.Parse(valid.Append(nil, EnvelopeResume), EnvelopeResume))
	require.Equal(t, *valid, parsed)
	require.False(t, parsed.Parse(valid.Append(nil, EnvelopeResume), EnvelopeFull))
	refresh := newRegistrationWithInvite(func(_ *Registration, s *Submission) { s.Kind = KindInviteRefresh })
	require.True(t, parsed.Parse(refresh.Append(nil, EnvelopeResume), EnvelopeResume))
	for name, change := range map[string]func(*Registration, *Submission){
		"not provisional": func(_ *Registration, s *Submission) { s.IsProvisional = false },
		"plain refresh":   func(_ *Registration, s *Submission) { s.Kind, s.IsProvisional = KindInviteRefresh, false },
		"final refresh":   func(_ *Registration, s *Submission) { s.Kind, s.IsFinal = KindInviteRefresh, true },
		"CANCEL":          func(_ *Registration, s *Submission) { s.Body[0] = cancelForm },
		"second fragment": func(_ *Registration, s *Submission) { s.Body[fragmentIndexOffset] = 1 },
		"final":           func(_ *Registration, s *Submission) { s.IsFinal, s.Body = true, s.Body[:MaxFinalBodySize] },
		"takeover":        func(r *Registration, _ *Submission) { r.Takeover = true },
		"logout":          func(r *Registration, _ *Submission) { r.Logout = true },
	} {
		require.False(t, parsed.Parse(newRegistrationWithInvite(change).Append(nil, EnvelopeResume), EnvelopeResume), name)
	}
}

func FuzzRegistrationWithInvite(f *testing.F) {
	f.Add(newRegistrationWithInvite(func(_ *Registration, s *Submission) { s.Body = s.Body[:bodySizes[0]] }).Append(nil, EnvelopeResume))
	f.Add(newRegistrationWithInvite(func(_ *Registration, s *Submission) { s.Kind = KindInviteRefresh }).Append(nil, EnvelopeResume))
	f.Fuzz(func(t *testing.T, data []byte) {
		if registration := new(Registration); registration.Parse(data, EnvelopeResume) {
			require.Equal(t, codec.SkipOptions(data), registration.Append(nil, EnvelopeResume))
		}
	})
}
