package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func TestInviteWithACorruptFragmentIsDismissed(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.phone.registration.pushState = &pushState{}
	attempt, id := newAttempt(false), CallID{1}
	attempt.Description = make([]byte, inviteCapacity)
	f.random.Fill(attempt.Description)
	_, parts, ok := sealInvite(id, attempt, &alice, f.random)
	require.True(t, ok)
	require.Len(t, parts, 2)
	parts[1][0]++
	for index, part := range parts {
		invite := body{form: formInvite, id: id, fragment: fragment{index: uint8(index), count: 2}, ciphertext: part}
		f.deliver(request, signaling.Delivery{Kind: signaling.KindInvite, Version: 1, Tenure: 1, Body: invite.append(nil)})
	}
	require.Zero(t, f.phone.GetCallCount())
	require.Len(t, f.takeFrames(signaling.KindDismissal.GetClass()), 1)
}
