package portal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// One uplink handle marks any number of attachments as registered, and nothing removes that mark.
func TestPortalThatOneMemberHasFilledHasRoomForAPhone(t *testing.T) {
	knownissue.ExpectFailure(t, "the portal has no room for another phone", func(t *testing.T) {
		f := newFixture(t)
		session := f.attach().session
		f.markRegistered(f.attachments.findByID(session.ID))
		for id := 0; f.attachments.getCount() < maxAttachments; id++ {
			session.ID = access.AttachmentID(2 * id)
			if f.attachments.findByID(session.ID) == nil {
				f.attachments.insertEntry(&attachment{session: session, delivery: f.attachments.drawDelivery()})
			}
			f.markRegistered(f.attachments.findByID(session.ID))
		}
		require.True(t, f.reserveEntry(), "the portal has no room for another phone")
	})
}
