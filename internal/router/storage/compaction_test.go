package storage

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// directoryImage holds the contents of each file by name.
type directoryImage map[string][]byte

func readImage(directory string) (directoryImage, error) {
	image := directoryImage{}
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if image[file.Name()], err = os.ReadFile(filepath.Join(directory, file.Name())); err != nil {
			return nil, err
		}
	}
	return image, err
}

// listCrashImages returns each directory that a power cut between two syncs can leave. A file that has only
// changed its name keeps one of the two names, because a rename is atomic.
func listCrashImages(before, after directoryImage) []directoryImage {
	images := []directoryImage{before}
	addChange := func(change func(directoryImage)) {
		for _, image := range images {
			changed := maps.Clone(image)
			change(changed)
			images = append(images, changed)
		}
	}
	var renamed []string
	for name, data := range after {
		if !bytes.Equal(before[name], data) {
			renamed = append(renamed, name+compactedSuffix)
			addChange(func(image directoryImage) { image[name] = data; delete(image, name+compactedSuffix) })
		}
	}
	for name := range before {
		if _, exists := after[name]; !exists && !slices.Contains(renamed, name) {
			addChange(func(image directoryImage) { delete(image, name) })
		}
	}
	return images
}

func TestPowerCutDuringACompactionKeepsAllOrTheRemainingRecords(t *testing.T) {
	records := makeRecords(7, segmentSize/2)
	for _, firstIndex := range []uint64{2, 3, 4, 7} {
		directory := writeDirectory(t, records...)
		d := mustOpenTestDisk(t, directory)
		var syncedImages []directoryImage
		d.compactor.syncDirectory = func() error {
			image, err := readImage(directory)
			syncedImages = append(syncedImages, image)
			return err
		}
		require.NoError(t, d.compactor.syncDirectory())
		d.Compact(firstIndex)
		require.NoError(t, d.Close())
		require.NoError(t, d.compactor.syncDirectory())
		require.Equal(t, records[firstIndex-1:], readDirectory(t, directory))

		for index := 1; index < len(syncedImages); index++ {
			for _, image := range listCrashImages(syncedImages[index-1], syncedImages[index]) {
				crashed, names := t.TempDir(), slices.Sorted(maps.Keys(image))
				for name, data := range image {
					require.NoError(t, os.WriteFile(filepath.Join(crashed, name), data, 0o600))
				}
				d, err := openTestDisk(t, crashed)
				require.NoError(t, err, "compaction to %d, files %v", firstIndex, names)
				require.NoError(t, d.Close())
				require.EqualValues(t, len(records), d.count, "compaction to %d, files %v", firstIndex, names)
				require.Contains(t, []int{len(records), len(records[firstIndex-1:])}, len(d.records), "compaction to %d, files %v", firstIndex, names)
			}
		}
	}
}

func TestRecordsFollowACompaction(t *testing.T) {
	records := makeRecords(9, segmentSize/3)
	directory := t.TempDir()
	d := mustOpenTestDisk(t, directory)
	for index, record := range records {
		require.NoError(t, d.write(record))
		d.Compact(uint64(index/2 + 1))
	}
	require.NoError(t, d.Close())
	require.Equal(t, records[4:], readDirectory(t, directory))
}
