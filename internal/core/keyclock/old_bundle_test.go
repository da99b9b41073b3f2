package keyclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestPublicationAfterAnOldFirstBundleKeepsTheHandles(t *testing.T) {
	knownissue.ExpectFailure(t, "the publication has erased the key of a current handle", func(t *testing.T) {
		g := startTestGroup(3)
		g.stopAll()
		g.now += 200 * day
		for _, m := range g.members {
			m.saved = nil
		}
		g.startAll()
		g.run(time.Hour)
		sealed := g.members[0].sealHandle()
		require.Equal(t, len(g.members), g.countOpeners(sealed))
		for _, m := range g.members {
			m.secret = g.issueSecret()
			m.start()
		}
		require.Equal(t, len(g.members), g.countOpeners(sealed), "the publication has erased the key of a current handle")
	})
}
