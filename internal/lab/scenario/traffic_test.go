package scenario

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/moduletest"
)

// TestBytesOnTheAir logs the figures in docs/performance.md, and fails if one grows by about a tenth.
func TestBytesOnTheAir(t *testing.T) {
	t.Parallel()
	var network *simnet.Network
	var alice, bob *simnet.Phone
	countBytes := func(action func()) int {
		alice.ByteCount = 0
		action()
		return alice.ByteCount
	}
	// A short window now and then includes an unrelated keepalive, so it is measured in several networks.
	checkMedian := func(name string, byteLimit int, byteCounts ...int) {
		median := slices.Sorted(slices.Values(byteCounts))[len(byteCounts)/2]
		t.Logf("%s: %d bytes", name, median)
		require.Positive(t, median, name)
		require.Less(t, median, byteLimit, name)
	}
	var callCounts, roamCounts []int
	for seed := range uint64(7) {
		network, alice, bob = startSeededPair(t, seed)
		callCounts = append(callCounts, countBytes(func() {
			require.NoError(t, network.Connect(alice, bob).Hangup(phone.SideCaller))
			network.Run(2 * timing.RedeliveryWindow)
		}))
		// The window includes the keepalives that install the new attachments' leases.
		roamCounts = append(roamCounts, countBytes(func() { alice.Roam(1); network.Run(timing.KeepaliveInterval / 4) }))
	}
	checkMedian("call", 2700, callCounts...)
	checkMedian("roam", 2500, roamCounts...)
	checkMedian("idle hour", 54_000, countBytes(func() { network.Run(time.Hour) }))
	network.Conditions.NATTimeout = 2 * time.Minute
	alice.Roam(1)
	checkMedian("idle hour behind a 120 s NAT", 36_300, countBytes(func() { network.Run(time.Hour) }))
}

func TestBrowserOfferWithVideoFitsOnePacket(t *testing.T) {
	t.Parallel()
	for _, browser := range []string{"chromium", "firefox"} {
		t.Run(browser, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(moduletest.GetPath(t, "internal/protocol/compression/testdata/"+browser+"-video-offer.sdp"))
			require.NoError(t, err)
			offer := bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
			network, alice, bob := startPair(t)
			alice.PacketCount, alice.ByteCount = 0, 0
			call := startCall(t, alice, bob, simnet.CallOptions{Description: offer})
			t.Logf("%d bytes of SDP take %d IP bytes", len(offer), alice.ByteCount)
			require.Equal(t, 1, alice.PacketCount)
			require.LessOrEqual(t, alice.ByteCount, 1600)
			network.WaitUntil(call.HasRingback)
		})
	}
}
