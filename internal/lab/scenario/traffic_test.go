package scenario

import (
	"bytes"
	"os"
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
	measure := func(name string, byteLimit int, action func()) {
		alice.PacketCount, alice.ByteCount = 0, 0
		action()
		byteCount := alice.ByteCount
		t.Logf("%s: %d packets, %d bytes", name, alice.PacketCount, byteCount)
		require.Positive(t, byteCount, name)
		require.Less(t, byteCount, byteLimit, name)
	}
	measure("call", 2700, func() {
		call := network.Connect(alice, bob)
		require.NoError(t, call.Hangup(phone.SideCaller))
		network.Run(2 * timing.RedeliveryWindow)
	})
	// The window includes the keepalives that install the new attachments' leases.
	measure("roam", 2500, func() { alice.Roam(1); network.Run(timing.KeepaliveInterval / 4) })
	measure("idle hour", 54_000, func() { network.Run(time.Hour) })
	network.Conditions.NATTimeout = 2 * time.Minute
	alice.Roam(1)
	measure("idle hour behind a 120 s NAT", 36_300, func() { network.Run(time.Hour) })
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
