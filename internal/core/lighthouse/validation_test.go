package lighthouse

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

// isValidated reports whether the lighthouse returns a validation that has the keys and handles of phone.
func (f *fixture) isValidated(phone testPhone) bool {
	refresh := signaling.Refresh{Version: phone.reply.Version, Tenure: phone.reply.Tenure, Device: 1, Incarnation: phone.reply.Incarnation, Key: phone.key}
	refresh.Validation[0] = 1
	phone.key = signaling.DeriveRefreshKey(new(signaling.DeriveResumeSecret(&phone.key)))
	f.sendEnvelope(&phone, wire.ClassRegister, &signaling.Envelope{Kind: signaling.EnvelopeRefresh, Resume: phone.reply.Resume}, refresh.Append(nil))
	return slices.ContainsFunc(f.network.TakeSent(), func(sent nodetest.Sent) bool {
		var down wire.Down
		return down.Parse(sent.Payload, topology.Spine) && down.IsValidation
	})
}

func TestOnlyTheCurrentBindingOfAMemberIsValidated(t *testing.T) {
	f := newFixture(t)
	phone := f.register(f.newPhone(1), full)
	earlier := *phone
	require.True(t, f.isValidated(earlier))
	f.register(phone, resumed)
	require.False(t, f.isValidated(earlier))
	require.True(t, f.isValidated(*phone))
	revokeMember(f, phone)
	require.False(t, f.isValidated(*phone))
}
