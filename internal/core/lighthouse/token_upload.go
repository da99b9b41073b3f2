package lighthouse

import (
	"cmp"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxTokenUploads bounds tokenUploads at about 5 MiB.
const maxTokenUploads = 4096

// tokenUploads assembles push tokens, each of which takes two copies of its registration. It has at most one upload
// for each member. A rotation discards the older of its two tables, whose phones repeat both parts.
type tokenUploads struct {
	metrics           *metrics.Set
	current, previous erasable.Map[identity.ID, *tokenUpload]
	// rotationTime is zero while both tables are empty.
	rotationTime clock.Time
}

type tokenUpload struct {
	requestID uint64
	token     push.SealedToken
	hasPart   [push.TokenPartCount]bool
}

func newTokenUploads(set *metrics.Set) tokenUploads {
	return tokenUploads{metrics: set}
}

// addPart returns the token of registration once it is complete, or else nil.
func (u *tokenUploads) addPart(now clock.Time, id *identity.ID, registration *signaling.Registration) *push.SealedToken {
	upload := cmp.Or(u.current.Get(*id), u.previous.Get(*id))
	if upload == nil || upload.requestID != registration.RequestID {
		u.remove(id)
		if u.current.Len() == maxTokenUploads/2 {
			u.metrics.CountDrops("token_uploads_full", uint64(u.previous.Len()))
			u.rotate()
		}
		upload = &tokenUpload{requestID: registration.RequestID}
		u.current.Set(*id, upload)
		u.rotationTime = cmp.Or(u.rotationTime, now.Add(timing.TokenUploadLifetime/2))
	}
	copy(upload.token.GetPart(registration.TokenPartIndex), registration.TokenPart)
	upload.hasPart[registration.TokenPartIndex] = true
	if upload.hasPart != [push.TokenPartCount]bool{true, true} {
		return nil
	}
	u.remove(id)
	return &upload.token
}

func (u *tokenUploads) remove(id *identity.ID) {
	u.current.Delete(*id)
	u.previous.Delete(*id)
}

func (u *tokenUploads) rotate() {
	u.current, u.previous = erasable.Map[identity.ID, *tokenUpload]{}, u.current
}

// erase discards the expired uploads, and returns when it must run again.
func (u *tokenUploads) erase(now clock.Time) clock.Time {
	if u.rotationTime != 0 && now >= u.rotationTime {
		u.rotate()
		u.rotationTime = 0
		if u.previous.Len() > 0 {
			u.rotationTime = now.Add(timing.TokenUploadLifetime / 2)
		}
	}
	return cmp.Or(u.rotationTime, clock.Never)
}
