package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
)

func TestLogoutErasesOnlyInvitesThatWereSentToAPhoneWithoutVerdicts(t *testing.T) {
	for name, test := range map[string]struct{ sendsVerdicts, wakesFirst, isReleaseExpected bool }{
		"no verdicts":          {wakesFirst: true},
		"no verdicts, no wake": {isReleaseExpected: true},
		"verdicts":             {sendsVerdicts: true, wakesFirst: true, isReleaseExpected: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			callee := f.register(f.newPhone(1), signaling.EnvelopeFull)
			callee.registration.SendsVerdicts, callee.registration.Takeover = test.sendsVerdicts, false
			header := recentDelivery{
				attempt: push.AttemptID{1}, recipient: callee.privateKey.GetID(), device: callee.registration.Device, sendTime: f.now, deadline: f.now,
				delivery: signaling.Delivery{Kind: signaling.KindInvite, Version: callee.reply.Version},
			}
			body := [signaling.MaxBodySize]byte{0: 1, 18: 1}
			for _, member := range f.members {
				member.core.heldInvites.addFragment(f.now, &header, body[:])
				member.core.heldInvites.byAttempt.Get(header.attempt).suspendedVersion = callee.reply.Version
			}
			registerAndDetectInvite := func(isLogout bool) (hasInvite bool) {
				callee.registration.Logout = isLogout
				for _, sent := range f.sendRegistration(callee, signaling.EnvelopeFull) {
					delivery := f.openDelivery(callee, sent)
					hasInvite = hasInvite || delivery.Kind == signaling.KindInvite
					callee.registration.ExpectedVersion = max(callee.registration.ExpectedVersion, delivery.Reply.Version)
				}
				return hasInvite
			}
			if test.wakesFirst {
				require.True(t, registerAndDetectInvite(false))
			}
			require.False(t, registerAndDetectInvite(true))
			callee.registration.Incarnation++
			require.Equal(t, test.isReleaseExpected, registerAndDetectInvite(false))
		})
	}
}
