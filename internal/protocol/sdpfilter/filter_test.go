package sdpfilter

import (
	"encoding/json"
	"net/netip"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var filter = Filter{RelayAddresses: []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}}

const (
	header         = "v=0\r\no=- 7 8 IN IP4 0.0.0.0\r\ns=-\r\n"
	hostCandidate  = "candidate:1 1 udp 9 198.51.100.7 5000 typ host"
	relayCandidate = "candidate:77 1 udp 9 192.0.2.1 5000 typ relay raddr 198.51.100.7 rport 4321 generation 0 ufrag abcd network-cost 900"
)

var directLines = []string{
	"a=" + hostCandidate,
	hostCandidate,
	"  A=CANDIDATE:1 1 UDP 9 198.51.100.7 5000 TYP HOST",
	"1 1 udp 9 198.51.100.7 5000 typ host",
	"a=candidate:1 1 udp 9 5a1c.local 5000 typ host",
	"a=candidate:1 1 udp 9 192.0.2.1 5000 typ srflx raddr 0.0.0.0 rport 9",
	"a=candidate:1 1 udp 9 198.51.100.7 5000 typ prflx",
	"a=candidate:1 1 udp 9 198.51.100.7 5000 typ relay",
	"a=candidate:1 1 udp 9 198.51.100.7 5000",
	"c=IN IP4 198.51.100.7",
	"c=IN IP4 127.0.0.1",
	"c=IN IP6 2001:db8::7",
	"c=IN IP4 alice.example.org",
	"a=rtcp:5001 IN IP4 198.51.100.7",
}

func encodeJSON(t *testing.T, text string) []byte {
	t.Helper()
	encoded, err := json.Marshal(map[string]any{"sdp": text, "index": 0})
	require.NoError(t, err)
	return encoded
}

func TestDirectAddressesAreRefused(t *testing.T) {
	requireRefusal := func(text string) {
		for _, data := range [][]byte{[]byte(text), encodeJSON(t, text), encodeJSON(t, string(encodeJSON(t, text))), []byte("\x08\xff" + text + "\x00")} {
			_, err := filter.FilterOutgoing(data)
			require.Error(t, err, "%q", data)
			require.NotContains(t, err.Error(), "198.51")
		}
	}
	for _, line := range directLines {
		requireRefusal(line)
		requireRefusal(header + line + "\r\n")
		requireRefusal(strings.ReplaceAll(header, "\r", "") + line)
	}
	for _, line := range []string{"a=ssrc:1 cname:alice@198.51.100.7", "a=altc:1 IP6 2001:db8::7 5000", "a=ssrc:1 cname:2001:db8:0:0:0:0:0:7"} {
		requireRefusal(header + line)
	}
	_, err := filter.FilterOutgoing([]byte("\xff" + relayCandidate))
	require.Error(t, err, "an unknown encoding cannot be rewritten")
}

func TestNamesAndRelatedAddressesAreRemoved(t *testing.T) {
	const kept = "c=IN IP6 2001:db8::1\r\nm=audio 9 UDP/TLS/RTP/SAVPF 0\r\nc=IN IP4 192.0.2.1\r\na=rtcp:9 IN IP4 0.0.0.0\r\n" +
		"a=fingerprint:sha-1 4A:AD:B9:B1:3F:82:18:3B:54:02:12:DF:3E:5D:49:6B:19:E5:7C:AB\r\na=end-of-candidates\r\n"
	const filteredCandidate = "candidate:3960489008 1 udp 16777215 192.0.2.1 5000 typ relay raddr 0.0.0.0 rport 9 generation 0 ufrag abcd"
	for text, expected := range map[string]string{
		"v=0\r\no=alice 7 8 IN IP4 198.51.100.7\r\ns=Alice\r\ne=alice@example.org\r\n" + kept + "a=" + relayCandidate: header + kept + "a=" + filteredCandidate,
		relayCandidate: filteredCandidate,
	} {
		actual, err := filter.FilterOutgoing([]byte(text))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		actual, err = filter.FilterOutgoing(encodeJSON(t, text))
		require.NoError(t, err)
		require.JSONEq(t, string(encodeJSON(t, expected)), string(actual))
		require.True(t, HasCandidate(actual))
	}
}

func TestOpaqueDataIsUnchanged(t *testing.T) {
	for _, text := range []string{"", "v=0", "offer", "\xff\x00\r\n", "meet at 198.51.100.7:5000", "s=1\n\no=2", ` { "a" : "\u0041<", "b": 1.0 } `} {
		actual, err := filter.FilterOutgoing([]byte(text))
		require.NoError(t, err)
		require.Equal(t, text, string(actual))
		require.Equal(t, text, string(filter.FilterIncoming([]byte(text))))
		require.False(t, HasCandidate([]byte(text)))
	}
}

func TestIncomingDirectCandidatesAreRemoved(t *testing.T) {
	require.Equal(t, header+"a="+relayCandidate, string(filter.FilterIncoming([]byte(header+"a="+hostCandidate+"\r\na="+relayCandidate))))
}

// FuzzFilter checks that no surrounding text lets a candidate's address pass.
func FuzzFilter(f *testing.F) {
	for _, line := range directLines {
		f.Add(header, line)
	}
	f.Add(`{"a":"`, `"}`)
	leakPattern := regexp.MustCompile(`198\.51\.100\.7 (5000 typ|rport)`)
	f.Fuzz(func(t *testing.T, before, after string) {
		for _, candidate := range []string{hostCandidate, relayCandidate} {
			data := []byte(before + candidate + after)
			filter.FilterIncoming(data)
			filtered, _ := filter.FilterOutgoing(data)
			filter.SelectInMessage(filtered)
			require.NotRegexp(t, leakPattern, string(filtered))
		}
	})
}
