package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
