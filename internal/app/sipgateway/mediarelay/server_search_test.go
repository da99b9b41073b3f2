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
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// fakeServer ends an attempt after duration.
type fakeServer struct {
	duration time.Duration
	err      error
	// responseDelay is the time until the first response.
	responseDelay time.Duration
	// isResultEmpty lets the search close a successful result, which it cannot do with a fake allocation.
	isResultEmpty bool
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
			allocate: func(ctx context.Context, urls []client.ICEServer, dialer turnclient.Dialer) (streamAllocations, error) {
				index := indexes[urls[0].URL]
				defer time.AfterFunc(servers[index].responseDelay, dialer.OnResponse).Stop()
				select {
				case <-time.After(servers[index].duration):
				case <-ctx.Done():
					return streamAllocations{}, ctx.Err()
				}
				if servers[index].err != nil || servers[index].isResultEmpty {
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
		// Only the third URL passes, through a proxy: TCP, the proxy and the first request precede the first response.
		// The frozen server responds once, and then the direct fallback times out too.
		thirdURLDelay := 2 * min(timing.TURNSilentAttemptDelay+roundTrip, timing.TURNAttemptDelay)
		working := fakeServer{duration: 2*timing.TURNAttemptDelay + 5*roundTrip, responseDelay: thirdURLDelay + 3*roundTrip}
		frozen := fakeServer{duration: 2*timing.TURNAttemptDelay + 2*requestTimeout, err: os.ErrDeadlineExceeded}
		require.Equal(t, searchResult{0, 0, roundTrip + working.duration}, runServerSearch(t, roundTrip, working, frozen))
		expectedDuration := 2*roundTrip + 2*timing.TURNAttemptDelay + requestTimeout + working.duration
		require.Equal(t, searchResult{1, 1, expectedDuration}, runServerSearch(t, roundTrip, frozen, working))
		result := runServerSearch(t, roundTrip, frozen, frozen)
		require.Equal(t, -1, result.serverIndex)
		require.Equal(t, 2, result.failureCount)

		silent := frozen
		silent.responseDelay = time.Hour
		require.Equal(t, searchResult{0, 0, roundTrip + working.duration}, runServerSearch(t, roundTrip, working, silent))
		expectedDuration = 2*roundTrip + thirdURLDelay + timing.TURNResponseTimeout + 3*roundTrip + working.duration
		require.Equal(t, searchResult{1, 1, expectedDuration}, runServerSearch(t, roundTrip, silent, working))
		result = runServerSearch(t, roundTrip, silent, silent)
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

func TestServerThatIsDownDoesNotDelayTheAllocation(t *testing.T) {
	result := runServerSearch(t, 50*time.Millisecond, fakeServer{duration: time.Minute, err: os.ErrDeadlineExceeded, responseDelay: time.Hour}, fakeServer{duration: 100 * time.Millisecond})
	require.GreaterOrEqual(t, result.serverIndex, 0)
	require.Less(t, result.duration, 2*time.Second, "the allocation took %s", result.duration)
}

func TestMostDistantServerIsNotTakenForSilent(t *testing.T) {
	const accessRoundTrip, coreRoundTrip = 50 * time.Millisecond, 450 * time.Millisecond
	// Only the third URL passes. Its first response follows the TCP handshake.
	responseDelay := 2*(timing.TURNSilentAttemptDelay+accessRoundTrip) + 2*(accessRoundTrip+coreRoundTrip)
	distant := fakeServer{duration: responseDelay + 3*(accessRoundTrip+coreRoundTrip), responseDelay: responseDelay}
	require.Equal(t, searchResult{0, 0, accessRoundTrip + distant.duration}, runServerSearch(t, accessRoundTrip, distant, fakeServer{}))
}

func TestStallOfTheAccessLinkDoesNotFavorTheNearServer(t *testing.T) {
	const stall, near, distant = 2 * time.Second, 10 * time.Millisecond, 800 * time.Millisecond
	remainingStall := stall - 2*timing.TURNSilentAttemptDelay - timing.TURNResponseTimeout
	for _, delays := range [][2]time.Duration{{near, distant}, {distant, near}} {
		first := fakeServer{duration: stall + delays[0], responseDelay: stall + delays[0]/2, isResultEmpty: true}
		second := fakeServer{duration: remainingStall + delays[1], responseDelay: remainingStall + delays[1]/2}
		require.Equal(t, 1, runServerSearch(t, 0, first, second).serverIndex)
	}
}

func TestServerThatStallsAfterAResponseDoesNotDelayTheAllocation(t *testing.T) {
	knownissue.ExpectFailure(t, "the allocation took", func(t *testing.T) {
		result := runServerSearch(t, 50*time.Millisecond, fakeServer{duration: time.Minute, err: os.ErrDeadlineExceeded}, fakeServer{duration: 100 * time.Millisecond})
		require.Less(t, result.duration, 2*time.Second, "the allocation took %s", result.duration)
	})
}
