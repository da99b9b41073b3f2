package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestAbbreviatedSenderHandleWorksOnlyUnmodifiedAndForTheCurrentBinding(t *testing.T) {
	f := newCallFixture(t)
	isAnswered := func(phone *testPhone, sender handle.Sender) bool {
		f.takeSent()
		envelope := signaling.Envelope{Kind: signaling.EnvelopeAbbreviatedCall, Sender: sender}
		f.sendEnvelope(phone, wire.ClassInvite, &envelope, f.newInvite(f.callee).Append(nil))
		return len(f.takeSent()) > 0
	}
	original := *f.caller
	require.True(t, isAnswered(&original, original.reply.Sender))
	for index := range handle.AbbreviatedSenderSize {
		modified := original.reply.Sender
		modified[index] ^= 1
		require.False(t, isAnswered(&original, modified), "byte %d", index)
	}
	f.register(f.caller, signaling.EnvelopeResume)
	require.False(t, isAnswered(&original, original.reply.Sender))
	require.True(t, isAnswered(f.caller, f.caller.reply.Sender))
}
