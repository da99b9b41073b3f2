package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// measureWakeRequest returns the length of the request of a phone that was suspended just after it had got a changed directory.
func measureWakeRequest(t *testing.T, change func(*topology.Directory)) int {
	directory := newDirectory()
	change(directory)
	suspended, _ := newRegisteredFixture(t)
	suspended.host.SetDirectory(directory)
	suspended.phone.Advance(suspended.now)
	suspended.phone.registration.pushState = new(pushState)

	f := newFixture(t)
	f.host.SetDirectory(directory)
	require.NoError(t, f.phone.Wake(f.now, 1, suspended.phone.encodeRecord(true), 0))
	f.run(100 * time.Millisecond)
	return len(f.phone.registration.request.payloads[0])
}

func TestWakeIsPaddedAfterAChangeOfAnyGroup(t *testing.T) {
	ownGroupSize := measureWakeRequest(t, func(d *topology.Directory) { d.Lighthouses[0].Generation++ })
	otherGroupSize := measureWakeRequest(t, func(d *topology.Directory) { d.Lighthouses = append(d.Lighthouses, topology.GroupKey{ID: 2}) })
	require.Equal(t, ownGroupSize, otherGroupSize)
	require.Less(t, measureWakeRequest(t, func(*topology.Directory) {}), ownGroupSize-200)
}
