package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// requireReferralAccepted passes a referral to another home between phones whose directories have these numbers of global groups.
func requireReferralAccepted(t *testing.T, referrerGroupCount, callerGroupCount topology.GroupID) {
	hotline, _ := newRegisteredFixture(t)
	hotline.moveAllSlots(referrerGroupCount, 1)
	caller, _ := newRegisteredFixture(t)
	caller.moveAllSlots(callerGroupCount, 1)
	// The transit groups depend on the referrer's slot.
	for seed := range byte(32) {
		source := Phone{host: hotline.host, config: Config{PrivateKey: identity.NewPrivateKey([32]byte{seed})}, directory: hotline.phone.directory}
		encoded, err := source.CreateReferral(identity.Address{ID: alice.PrivateKey.GetID(), Home: 1}, sampleNote)
		require.NoError(t, err)
		_, _, err = caller.phone.parseReferral(source.config.PrivateKey.GetID(), encoded)
		require.NoError(t, err, "the caller has refused the referral")
	}
}

func TestReferralToAnotherHomeIsAcceptedWithTheSameDirectory(t *testing.T) {
	requireReferralAccepted(t, 3, 3)
}

func TestReferralToAnotherHomeIsAcceptedWhileOnePartyLacksANewGroup(t *testing.T) {
	knownissue.ExpectFailure(t, "the caller has refused the referral", func(t *testing.T) {
		requireReferralAccepted(t, 2, 3)
		requireReferralAccepted(t, 3, 2)
	})
}
