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
	network, alice, bob := startPair(t)
	// A short window now and then includes an unrelated keepalive, so measure judges the median of sampleCount windows.
	measure := func(name string, byteLimit, sampleCount int, action func()) {
		type sample struct{ packetCount, byteCount int }
		samples := make([]sample, sampleCount)
		for index := range samples {
			alice.PacketCount, alice.ByteCount = 0, 0
			action()
			samples[index] = sample{alice.PacketCount, alice.ByteCount}
			network.Run(timing.KeepaliveInterval)
		}
		slices.SortFunc(samples, func(a, b sample) int { return a.byteCount - b.byteCount })
		median := samples[sampleCount/2]
		t.Logf("%s: %d packets, %d bytes", name, median.packetCount, median.byteCount)
		require.Positive(t, median.byteCount, name)
		require.Less(t, median.byteCount, byteLimit, name)
	}
	measure("call", 2700, 7, func() {
		call := network.Connect(alice, bob)
		require.NoError(t, call.Hangup(phone.SideCaller))
		network.Run(2 * timing.RedeliveryWindow)
	})
	// The window includes the keepalives that install the new attachments' leases.
	measure("roam", 2500, 7, func() { alice.Roam(1); network.Run(timing.KeepaliveInterval / 4) })
	measure("idle hour", 54_000, 1, func() { network.Run(time.Hour) })
	network.Conditions.NATTimeout = 2 * time.Minute
	alice.Roam(1)
	measure("idle hour behind a 120 s NAT", 36_300, 1, func() { network.Run(time.Hour) })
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
