package reachability

import (
	"math"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/testutil/codectest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

func TestServiceCheckNamesAWrongKeyAndAWrongClock(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	startService := func(key crypt.LayerKey, clockOffset time.Duration, hasPushFailure bool) Endpoint {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		go func() {
			responder := AnswerPings(socket, key, func() time.Time { return time.Now().Add(clockOffset) }, func(time.Time) bool { return hasPushFailure })
			for err := error(nil); err == nil; {
				_, _, err = responder.ReadFrom(make([]byte, 100))
			}
		}()
		return NewServiceEndpoint(KindIssuer, netip.Addr{}, netip.MustParseAddrPort(socket.LocalAddr().String()), crypt.LayerKey{1}, time.Now, [32]byte{})
	}
	failures := ListFailures(t.Context(), []Endpoint{
		startService(crypt.LayerKey{1}, 0, false), startService(crypt.LayerKey{2}, 0, false), startService(crypt.LayerKey{1}, -10*time.Hour, false),
		startService(crypt.LayerKey{1}, 0, true),
	})
	require.Len(t, failures, 3)
	require.Equal(t, []string{CauseNoAnswer, CauseWrongClock, CausePushFailure}, []string{failures[0].Cause, failures[1].Cause, failures[2].Cause})
}

func openPlaintext(p *ping, plaintext []byte) bool {
	key := derivePingKey(crypt.LayerKey{1})
	return p.openDatagram(key.Seal([]byte{pingMarker}, crypt.Uplink, plaintext), key, crypt.Uplink)
}

func TestPingSkipsUnknownOptions(t *testing.T) {
	expected := ping{nonce: math.MaxUint64, unixTime: 2_000_000_000}
	codectest.RequireSkipsOptions(t, expected, codec.Append(nil, expected.transcode), openPlaintext)
}

// FuzzOpenPing uses data both as a datagram and as its plaintext.
func FuzzOpenPing(f *testing.F) {
	key := derivePingKey(crypt.LayerKey{1})
	f.Add((&ping{nonce: 1, unixTime: 2}).sealDatagram(key, crypt.Uplink))
	f.Add(codec.Append(nil, (&ping{nonce: 1, unixTime: 2}).transcode))
	f.Fuzz(func(t *testing.T, data []byte) {
		var opened ping
		if opened.openDatagram(data, key, crypt.Uplink) {
			require.Equal(t, data, opened.sealDatagram(key, crypt.Uplink))
			require.False(t, opened.openDatagram(data, key, crypt.Downlink))
		}
		if openPlaintext(&opened, data) {
			require.Equal(t, codec.SkipOptions(data), codec.Append(nil, opened.transcode))
		}
	})
}
