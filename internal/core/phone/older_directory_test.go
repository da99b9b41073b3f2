package phone

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOlderDirectoryIsFetchedOnlyIfBothPortalsAnnounceAPermittedOne(t *testing.T) {
	for name, testCase := range map[string]struct {
		fallback  uint64
		versions  [2]uint64
		isFetched bool
	}{
		"both portals":           {3, [2]uint64{3, 4}, true},
		"first portal":           {3, [2]uint64{3, 5}, false},
		"second portal":          {3, [2]uint64{5, 3}, false},
		"before the fallback":    {3, [2]uint64{2, 2}, false},
		"after the registration": {0, [2]uint64{4, 4}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newRegisteredFixture(t)
			directory := newDirectory()
			directory.Version, directory.FallbackVersion = 5, testCase.fallback
			f.host.SetDirectory(directory)
			for index, version := range testCase.versions {
				f.phone.visit.handleDirectoryVersion(f.now, index, version)
			}
			require.Equal(t, testCase.isFetched, f.phone.IsDownloading())
		})
	}
}
