package endpoint

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func formatRequest(sequence, bodySize int) string {
	return fmt.Sprintf("OPTIONS sip:a SIP/2.0\r\nVia: SIP/2.0/TCP host.invalid;branch=z9hG4bK%[1]d;rport\r\nFrom: <sip:a>;tag=1\r\nTo: <sip:b>\r\n"+
		"Call-ID: 1\r\nCSeq: %[1]d OPTIONS\r\nContent-Length: %[2]d\r\n\r\n%[3]s", sequence, bodySize, strings.Repeat("x", bodySize))
}

// startEndpoint returns a function that connects to an endpoint which authenticates and accepts every request.
func startEndpoint(t *testing.T) func(transport string) net.Conn {
	e, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	t.Cleanup(e.Close)
	return serveEndpoint(t, e)
}

func serveEndpoint(t *testing.T, e *Endpoint) func(transport string) net.Conn {
	e.Start(func(request *sip.Request, transaction ServerTransaction) {
		flow := GetFlow(request)
		flow.ListenPort = e.GetAddress().Port()
		transaction.SetFlow(flow)
		_ = transaction.Respond(sip.NewResponseFromRequest(request, sip.StatusOK, "OK", nil))
	})
	return func(transport string) net.Conn {
		socket, err := net.Dial(transport, e.GetAddress().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		return socket
	}
}

// requireLines sends text, and requires the expected lines among those that follow, in order.
func requireLines(t *testing.T, socket net.Conn, text string, expected ...string) {
	t.Helper()
	_, err := io.WriteString(socket, text)
	require.NoError(t, err)
	for scanner := bufio.NewScanner(socket); len(expected) > 0; {
		require.True(t, scanner.Scan(), "no line %q", expected[0])
		if scanner.Text() == expected[0] {
			expected = expected[1:]
		}
	}
}

func TestRequestsKeepTheirOrder(t *testing.T) {
	var requests, expected []string
	for sequence := range 100 {
		requests, expected = append(requests, formatRequest(sequence, 0)), append(expected, fmt.Sprintf("CSeq: %d OPTIONS", sequence))
	}
	requireLines(t, startEndpoint(t)("tcp"), strings.Join(requests, ""), expected...)
}

func TestSocketErrorsDoNotEndTheEndpoint(t *testing.T) {
	e, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	t.Cleanup(e.Close)
	setDeadlines := func(deadline time.Time) {
		require.NoError(t, errors.Join(e.tcp.SetDeadline(deadline), e.udp.SetReadDeadline(deadline)))
	}
	setDeadlines(time.Now()) // Every accept and read fails.
	connect := serveEndpoint(t, e)
	time.Sleep(3 * timing.SIPSocketRetryInterval)
	setDeadlines(time.Time{})
	for index, transport := range []string{"udp", "tcp"} {
		requireLines(t, connect(transport), formatRequest(index, 0), "SIP/2.0 200 OK")
	}
}

func TestKeepaliveGetsAResponse(t *testing.T) {
	requireLines(t, startEndpoint(t)("tcp"), keepalivePing, "")
}

func TestMalformedRequestsAreRefused(t *testing.T) {
	connect := startEndpoint(t)
	for valid, malformed := range map[string]string{"1 OPTIONS": "1 INVITE", "Call-ID: 1\r\n": "", "Length: 0": "Length: 9"} {
		requireLines(t, connect("udp"), strings.Replace(formatRequest(1, 0), valid, malformed, 1), "SIP/2.0 400 Bad Request")
	}
}

func TestOptionalWhiteSpaceIsAccepted(t *testing.T) {
	connect := startEndpoint(t)
	for index, transport := range []string{"udp", "tcp"} {
		request := fmt.Sprintf("OPTIONS sip:a SIP/2.0\r\nv: SIP / 2.0 / UDP \t host.invalid : 9 ; Branch = z9hG4bK%d ; rport , SIP/2.0/ UDP  [::1] ; branch= z9hG4bKb\r\n"+
			"From: \"a ; b\" <sip:a> ; TAG = Ab\r\nTo: sip:b ; tag =\t2\r\nCall-ID: 1\r\nCSeq: 1  OPTIONS\r\nContent-Length: 0\r\n\r\n", index)
		requireLines(t, connect(transport), request,
			"SIP/2.0 200 OK", "Via: SIP/2.0/UDP [::1];branch=z9hG4bKb", `From: "a ; b" <sip:a>;tag=Ab`, "To: <sip:b>;tag=2", "CSeq: 1 OPTIONS")
	}
}

func TestQuotedParametersOfFromAndToAreUnchanged(t *testing.T) {
	const from, to = `From: <sip:a>;x="a b;tag=2";tag=1`, `To: <sip:b>;y="c=d, e";tag=3`
	request := strings.NewReplacer("From: <sip:a>;tag=1", from, "To: <sip:b>", to).Replace(formatRequest(1, 0))
	requireLines(t, startEndpoint(t)("udp"), request, "SIP/2.0 200 OK", from, to)
}

func TestMethodsAreCaseSensitive(t *testing.T) {
	connect := startEndpoint(t)
	for index, method := range []string{"unknown", "ack", "Cancel"} { // The handler accepts all but an ACK or a CANCEL.
		requireLines(t, connect("udp"), strings.ReplaceAll(formatRequest(index, 0), "OPTIONS", method), "SIP/2.0 200 OK", fmt.Sprintf("CSeq: %d %s", index, method))
	}
}

func TestIdleConnectionsDoNotEvictAnAuthenticatedOne(t *testing.T) {
	connect := startEndpoint(t)
	authenticated := connect("tcp")
	requireLines(t, authenticated, formatRequest(1, 0), "CSeq: 1 OPTIONS")
	oldestIdle := connect("tcp")
	for range maxConnectionCount {
		connect("tcp")
	}
	_, err := oldestIdle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	requireLines(t, authenticated, formatRequest(2, 0), "CSeq: 2 OPTIONS")
}

func TestStreamContinuesAfterAnOversizedBody(t *testing.T) {
	text := formatRequest(1, 100_000) + keepalivePing + formatRequest(2, 5)
	for _, reader := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		var results []error
		readStream(reader, func() {}, func(_ sip.Message, err error) { results = append(results, err) })
		require.Equal(t, []error{sip.ErrMessageTooLarge, nil}, results)
	}
}

func FuzzReadStream(f *testing.F) {
	f.Add([]byte(formatRequest(1, 3) + keepalivePing + formatRequest(2, 70_000)[:300]))
	f.Fuzz(func(t *testing.T, data []byte) {
		messageCount := 0
		readStream(bytes.NewReader(data), func() {}, func(message sip.Message, err error) {
			messageCount++
			require.LessOrEqual(t, messageCount, len(data), "the parser makes no progress")
			require.True(t, message != nil || err != nil)
		})
	})
}
