package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func TestReplacementOfAPortalDrawsItsSpineGroupLikeARoam(t *testing.T) {
	const replacementCount = 400
	f, previous := newRegisteredFixture(t)
	sameGroupCount := 0
	for version := range uint64(replacementCount) {
		f.phone.visit.replaceAttachment(f.now, 1)
		for stepCount := 0; f.phone.registration.request == nil; stepCount++ {
			require.Less(t, stepCount, 1000)
			f.run(100 * time.Millisecond)
		}
		request := f.takeRequest()
		if request.SpineGroup == previous.SpineGroup {
			sameGroupCount++
		}
		previous = request
		f.acknowledge(request, 2+version)
	}
	require.InDelta(t, replacementCount/2, sameGroupCount, replacementCount/10)
}

// A conflict with the phone's own incarnation shows that a request has committed without a reply.
func TestSpineGroupIsDrawnAnewAfterACommitWithoutAReply(t *testing.T) {
	const conflictCount = 200
	f, _ := newRegisteredFixture(t)
	previous, sameGroupCount := f.roam(), 0
	for version := range uint64(conflictCount) {
		f.reply(previous, signaling.RegistrationReply{Status: signaling.StatusConflict, Version: 2 + version, Tenure: 1, Incarnation: previous.Incarnation})
		request := f.takeRequest()
		if request.SpineGroup == previous.SpineGroup {
			sameGroupCount++
		}
		previous = request
	}
	require.InDelta(t, conflictCount/2, sameGroupCount, conflictCount/8)
}

func TestReplacementOfAnUncommittedRequestKeepsItsSpineGroup(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	for version := range uint64(20) {
		first, g := f.roam(), &f.phone.registration
		// The request names only a portal that has let a keepalive time out.
		g.request.route.removeAttachment(1)
		f.phone.visit.attachments[0].unansweredCount = suspectCount
		g.retransmitRequest(f.now)
		second := f.takeRequest()
		require.NotEqual(t, first.RequestID, second.RequestID)
		require.Equal(t, first.SpineGroup, second.SpineGroup)
		f.acknowledge(second, 2+version)
	}
}
