package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestCalleeThatDefersItsRingIsSilentDuringALongInvite(t *testing.T) {
	knownissue.ExpectFailure(t, "the callee has responded", func(t *testing.T) {
		f, request := newRegisteredFixture(t)
		f.host.config.DeferRinging = true
		attempt := newAttempt(false)
		attempt.Description = make([]byte, MaxDescriptionSize)
		f.random.Fill(attempt.Description)
		fragments, _, caller := f.newFragments(&alice, attempt)
		f.deliver(request, fragments[0])
		f.run(time.Second)
		require.Empty(t, f.takeRecordKinds(request, caller), "the callee has responded")
	})
}
