package sdpfilter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const namedHeader = "v=0\r\no=alice 7 8 IN IP4 127.0.0.1\r\ns=Alice\r\ne=alice@example.org\r\n"

func TestTextInAnyEightBitEncodingIsFiltered(t *testing.T) {
	for _, text := range []string{strings.Replace(namedHeader, "Alice", "R\xe9union", 1), byteOrderMark + namedHeader} {
		actual, err := filter.FilterOutgoing([]byte(text))
		require.NoError(t, err)
		require.Equal(t, header, string(actual))
		require.Equal(t, strings.TrimPrefix(text, byteOrderMark), string(filter.FilterIncoming([]byte(text+"a="+hostCandidate))))
	}
	actual, err := filter.FilterOutgoing(append([]byte(byteOrderMark), encodeJSON(t, namedHeader)...))
	require.NoError(t, err)
	require.JSONEq(t, string(encodeJSON(t, header)), string(actual))
}

func TestSDPThatCannotBeRewrittenDoesNotPass(t *testing.T) {
	for name, encode := range map[string]func(string) string{
		"binary prefix":  func(text string) string { return "\x08\xff" + text },
		"truncated JSON": func(text string) string { return strings.TrimSuffix(string(encodeJSON(t, text)), "}") },
		"UTF-16":         func(text string) string { return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" },
	} {
		_, err := filter.FilterOutgoing([]byte(encode(namedHeader)))
		require.Error(t, err, name)
		require.Empty(t, filter.FilterIncoming([]byte(encode(header+"a="+hostCandidate))), name)
		relayed := encode(header + "a=" + relayCandidate)
		require.Equal(t, relayed, string(filter.FilterIncoming([]byte(relayed))), name)
	}
}

func TestIncomingMalformedCandidatesAreRemoved(t *testing.T) {
	for _, ending := range []string{"", " typ other", " typ\xa0host", " typ other 192.0.2.1 5000 typ relay"} {
		require.Equal(t, header, string(filter.FilterIncoming([]byte(header+"a=candidate:1 1 udp 9 198.51.100.7 5000"+ending))))
	}
}

func TestStructuredCandidatesDoNotPass(t *testing.T) {
	for _, text := range []string{
		`{"type":"host","address":"198.51.100.7","port":5000}`,
		`{"media":[{"candidates":[{"Foundation":1e999,"IP":"198.51.100.7","Type":1}]}]}`,
		`{"candidate":"` + relayCandidate + `","address":"198.51.100.7"}`,
	} {
		for _, data := range [][]byte{[]byte(text), encodeJSON(t, text)} {
			_, err := filter.FilterOutgoing(data)
			require.Error(t, err, text)
			require.NotContains(t, string(filter.FilterIncoming(data)), "198.51", text)
			require.True(t, HasCandidate(data), text)
		}
	}
	_, err := filter.FilterOutgoing([]byte(`{"candidate":"` + relayCandidate + `","relatedAddress":"198.51.100.7"}`))
	require.Error(t, err)
	const other = `{"type":"clinic","address":"12 Harbor Road"}`
	actual, err := filter.FilterOutgoing([]byte(other))
	require.NoError(t, err)
	require.JSONEq(t, other, string(actual))
}

func TestDescriptionWithoutAnAddressLineIsFiltered(t *testing.T) {
	actual, err := filter.FilterOutgoing([]byte("v=0\r\ns=Alice\r\ne=alice@example.org\r\n"))
	require.NoError(t, err)
	require.Equal(t, "v=0\r\ns=-\r\n", string(actual))
	for _, text := range []string{"a=ssrc:1 cname:198.51.100.7\r\n", "51.100.7\r\ns=Alice\r\nm=audio 9 RTP/AVP 0\r\n", "a=remote-candidates:1 198.51.100.7 5000"} {
		_, err := filter.FilterOutgoing([]byte(text))
		require.Error(t, err, text)
	}
}

func TestEscapedDescriptionDoesNotPass(t *testing.T) {
	for _, lineBreak := range []string{`\r\n`, `\\n`, `\u000A`, "&#13;&#10;", "&#xA;", "%0D%0A"} {
		for _, text := range []string{namedHeader, "v=0\r\ns=Alice\r\n"} {
			escaped := strings.ReplaceAll(text, "\r\n", lineBreak)
			for _, data := range [][]byte{[]byte(escaped), encodeJSON(t, escaped)} {
				_, err := filter.FilterOutgoing(data)
				require.Error(t, err, escaped)
			}
		}
	}
}

func TestStructuredCandidatesInJSONLinesDoNotPass(t *testing.T) {
	lines := []byte(`{"type":"hello"}` + "\n" + `{"type":"host","address":"198.51.100.7","port":5000}` + "\n")
	_, err := filter.FilterOutgoing(lines)
	require.Error(t, err)
	require.Empty(t, filter.FilterIncoming(lines))
}
