package keyclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An installation keeps each member's own copy of the secret, which the test of the same name in package bundle shows.
func TestPublicationAfterAnOldFirstBundleKeepsTheHandles(t *testing.T) {
	g := startTestGroup(3)
	g.stopAll()
	g.now += 200 * day
	for _, m := range g.members {
		m.saved = nil
	}
	g.startAll()
	g.run(time.Hour)
	sealed := g.members[0].sealHandle()
	for _, m := range g.members {
		require.Equal(t, len(g.members), g.countOpeners(sealed))
		m.start()
	}
	g.run(time.Hour)
	require.Equal(t, len(g.members), g.countOpeners(sealed), "the group has erased the key of a current handle")
}
