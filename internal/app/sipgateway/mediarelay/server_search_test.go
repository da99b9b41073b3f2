package mediarelay

import (
	"context"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/turnclient"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// fakeServer ends an attempt after duration.
type fakeServer struct {
	duration time.Duration
	err      error
}

type searchResult struct {
	// serverIndex is -1 if no server gave allocations.
	serverIndex, failureCount int
	duration                  time.Duration
}

// runServerSearch offers servers in their order, with three URLs each, in virtual time and without sockets.
func runServerSearch(t *testing.T, roundTrip time.Duration, servers ...fakeServer) (result searchResult) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		indexes, allocations := map[string]int{}, make([]turnclient.Allocation, len(servers))
		getURL := func(index int) string { return fmt.Sprintf("turn:server%d.invalid", index%len(servers)) }
		for index := range servers {
			indexes[getURL(index)] = index
		}
		search := serverSearch{
			dialer:        turnclient.Dialer{RoundTrip: roundTrip},
			reportFailure: func(string) { result.failureCount++ },
			getServer: func(ctx context.Context) ([]client.ICEServer, error) {
				select {
				case <-time.After(roundTrip):
				case <-ctx.Done():
				}
				url := client.ICEServer{URL: getURL(result.failureCount)}
				return []client.ICEServer{url, url, url}, nil
			},
			allocate: func(ctx context.Context, urls []client.ICEServer, _ turnclient.Dialer) (streamAllocations, error) {
				index := indexes[urls[0].URL]
				select {
				case <-time.After(servers[index].duration):
				case <-ctx.Done():
					return streamAllocations{}, ctx.Err()
				}
				if servers[index].err != nil {
					return streamAllocations{}, servers[index].err
				}
				return streamAllocations{&allocations[index]}, nil
			},
		}
		startTime := time.Now()
		first, err := search.allocateAtAnyServer(t.Context())
		result.serverIndex, result.duration = -1, time.Since(startTime)
		for index := range allocations {
			if first[0] == &allocations[index] {
				result.serverIndex = index
			}
		}
		require.Equal(t, result.serverIndex < 0, err != nil, "%v", err)
	})
	return result
}

func TestWorkingServerIsFoundOnASlowLink(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 700 * time.Millisecond, 2 * time.Second, timing.MaxRoundTrip} {
		requestTimeout := timing.TURNAllocationTimeout + 5*roundTrip
		// Only the third URL passes, through a proxy. At the frozen server, the direct fallback times out too.
		working := fakeServer{duration: 2*timing.TURNAttemptDelay + 5*roundTrip}
		frozen := fakeServer{2*timing.TURNAttemptDelay + 2*requestTimeout, os.ErrDeadlineExceeded}
		require.Equal(t, searchResult{0, 0, roundTrip + working.duration}, runServerSearch(t, roundTrip, working, frozen))
		expectedDuration := 2*roundTrip + 2*timing.TURNAttemptDelay + requestTimeout + working.duration
		require.Equal(t, searchResult{1, 1, expectedDuration}, runServerSearch(t, roundTrip, frozen, working))
		result := runServerSearch(t, roundTrip, frozen, frozen)
		require.Equal(t, -1, result.serverIndex)
		require.Equal(t, 2, result.failureCount)
	}
}

func TestNearServerDoesNotReplaceADistantOneThatAnswersInTime(t *testing.T) {
	distant := fakeServer{duration: 2*timing.TURNAttemptDelay + timing.TURNAllocationTimeout - time.Millisecond}
	require.Equal(t, searchResult{0, 0, distant.duration}, runServerSearch(t, 0, distant, fakeServer{}))
}

func TestDirectFallbackContinuesAfterTheServerTimeout(t *testing.T) {
	late := fakeServer{duration: 2*timing.TURNAttemptDelay + 2*timing.TURNAllocationTimeout}
	require.Equal(t, searchResult{0, 1, late.duration}, runServerSearch(t, 0, late))
}
