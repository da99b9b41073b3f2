package wss

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
)

const upgradeRequest = "GET / HTTP/1.1\r\nhost: portal\r\nUpgrade: websocket\r\nX-Forwarded-For: 127.9.8.7\r\nConnection: keep-alive, Upgrade\r\n" +
	"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"

// echoServer is a Session whose driver returns every message.
type echoServer struct {
	*Session
	socket io.ReadWriter
	// acquiredCount is the number of Acquire calls without a Release.
	acquiredCount int
}

func (s *echoServer) HandleMessage(message []byte) { s.Send(message) }
func (s *echoServer) WriteRecord(record []byte)    { _, _ = s.socket.Write(record) }
func (s *echoServer) Acquire() error               { s.acquiredCount++; return nil }
func (s *echoServer) Release()                     { s.acquiredCount-- }

// acceptClient completes the handshake of the client that startClient starts.
func acceptClient(t *testing.T, startClient func(address string)) *echoServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	startClient(listener.Addr().String())
	socket, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	certificate, err := NewAnonymousCertificate()
	require.NoError(t, err)
	server := &echoServer{socket: socket}
	server.Session, err = Handshake(t.Context(), socket, func(*tls.ClientHelloInfo) *tls.Certificate { return certificate }, server)
	require.NoError(t, err)
	require.Zero(t, server.acquiredCount)
	server.Start(server, new(Scratch))
	return server
}

// directSocket passes what a client writes after its handshake straight to the server, in random pieces.
type directSocket struct {
	net.Conn
	server *echoServer
	random *rand.Rand
	// serverErr is the first error of Session.Receive.
	serverErr error
}

func (s *directSocket) Write(data []byte) (int, error) {
	if s.server == nil {
		return s.Conn.Write(data)
	}
	for piece := range slices.Chunk(bytes.Clone(data), 1+s.random.IntN(len(data))) {
		if s.serverErr == nil {
			s.serverErr = s.server.Receive(piece)
		}
	}
	return len(data), nil
}

// testClient speaks through crypto/tls.
type testClient struct {
	*directSocket
	t      *testing.T
	writer io.Writer
	reader *bufio.Reader
}

func connectClient(t *testing.T) *testClient {
	socket, completed := &directSocket{random: rand.New(rand.NewPCG(1, 2))}, make(chan error)
	connection := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	server := acceptClient(t, func(address string) {
		var err error
		socket.Conn, err = net.Dial("tcp", address)
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		go func() { completed <- connection.Handshake() }()
	})
	require.NoError(t, <-completed)
	t.Cleanup(func() { _ = socket.Close() })
	socket.server = server
	return &testClient{socket, t, connection, bufio.NewReader(connection)}
}

// sendBytes divides data into records of a random size.
func (c *testClient) sendBytes(data []byte) {
	for piece := range slices.Chunk(data, 1+c.random.IntN(2*len(data))) {
		_, err := c.writer.Write(piece)
		require.NoError(c.t, err)
	}
}

func (c *testClient) sendRequest(request string) (statusCode int, header http.Header) {
	c.sendBytes([]byte(request))
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode, response.Header
}

func (c *testClient) requireFrame(opcode ws.OpCode, payload []byte) {
	c.t.Helper()
	expected := ws.MustCompileFrame(ws.NewFrame(opcode, true, payload))
	actual, err := io.ReadAll(io.LimitReader(c.reader, int64(len(expected))))
	require.NoError(c.t, err)
	require.Equal(c.t, expected, actual)
}

func upgradeClient(t *testing.T) *testClient {
	client := connectClient(t)
	statusCode, header := client.sendRequest(upgradeRequest)
	require.Equal(t, http.StatusSwitchingProtocols, statusCode)
	require.Equal(t, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=", header.Get("Sec-WebSocket-Accept"))
	return client
}

func encodeFrame(opcode ws.OpCode, isFinal bool, payload []byte) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(opcode, isFinal, payload), [4]byte{1, 2, 3, 4}))
}

func TestErasedSessionIsTheSameAfterAnyTraffic(t *testing.T) {
	client := upgradeClient(t)
	server, payload := client.server, bytes.Repeat([]byte("packet"), access.MaxPacketSize)
	// There are more rounds than the consecutive key updates that crypto/tls tolerates.
	for round := range 40 {
		for index := range 1 + round {
			size := []int{client.random.IntN(access.MaxPacketSize), access.MaxPacketSize, 0, 125, 126}[index%5]
			if split := client.random.IntN(size + 1); round%2 == 0 {
				client.sendBytes(encodeFrame(ws.OpBinary, true, payload[:size]))
			} else {
				client.sendBytes(slices.Concat(encodeFrame(ws.OpBinary, false, payload[:split]),
					encodeFrame(ws.OpPing, true, payload[:3]), encodeFrame(ws.OpContinuation, true, payload[split:size])))
				client.requireFrame(ws.OpPong, payload[:3])
			}
			client.requireFrame(ws.OpBinary, payload[:size])
		}
		previous := *server.Session
		require.False(t, server.EraseHistory())
		require.False(t, server.EraseHistory(), "the client has not answered")
		client.requireFrame(ws.OpPing, nil)
		_, err := client.writer.Write(encodeFrame(ws.OpPong, true, nil))
		require.NoError(t, err)
		require.True(t, server.EraseHistory())
		require.Equal(t, &Session{
			driver: server, scratch: new(Scratch), suite: server.suite, isUpgraded: true,
			input: trafficKeys{secret: server.input.secret, sequence: 1}, output: trafficKeys{secret: server.output.secret, sequence: 1},
		}, server.Session)
		require.NotEqual(t, previous.input.secret, server.input.secret)
		require.NotEqual(t, previous.output.secret, server.output.secret)
	}
}

func TestInvalidatedSessionLooksErasedAndDecryptsNothing(t *testing.T) {
	client := upgradeClient(t)
	server := client.server
	client.sendBytes(encodeFrame(ws.OpBinary, false, []byte("incomplete")))
	require.False(t, server.EraseHistory())
	server.Invalidate()
	require.Equal(t, &Session{
		driver: server, scratch: new(Scratch), suite: server.suite, isUpgraded: true,
		input: trafficKeys{secret: server.input.secret, sequence: 1}, output: trafficKeys{secret: server.output.secret, sequence: 1},
	}, server.Session)
	require.Equal(t, make([]byte, len(server.input.secret)-server.suite.hash.Size()), server.input.secret[server.suite.hash.Size():])
	client.sendBytes(encodeFrame(ws.OpBinary, true, []byte("keepalive")))
	require.ErrorIs(t, client.serverErr, ErrInvalidRecord)
}

func TestCloseStatusNamesTheCause(t *testing.T) {
	full := make([]byte, access.MaxPacketSize)
	for status, inputs := range map[ws.StatusCode][][]byte{
		ws.StatusGoingAway:       {encodeFrame(ws.OpClose, true, ws.NewCloseFrameBody(ws.StatusGoingAway, "reason"))},
		ws.StatusUnsupportedData: {encodeFrame(ws.OpText, true, nil)},
		ws.StatusMessageTooBig: {
			encodeFrame(ws.OpBinary, true, make([]byte, 1<<17))[:ws.MaxHeaderSize],
			slices.Concat(encodeFrame(ws.OpBinary, false, full), encodeFrame(ws.OpContinuation, true, full[:1])),
		},
		ws.StatusProtocolError: {
			ws.MustCompileFrame(ws.NewBinaryFrame(nil)), encodeFrame(ws.OpContinuation, true, nil), encodeFrame(ws.OpPing, true, full),
			append([]byte{0x89}, bytes.Repeat([]byte{0xFF}, 13)...),
		},
	} {
		for _, input := range inputs {
			client := upgradeClient(t)
			client.sendBytes(input)
			require.Error(t, client.serverErr)
			client.server.Close()
			client.requireFrame(ws.OpClose, ws.NewCloseFrameBody(status, ""))
			_, err := client.reader.ReadByte()
			require.ErrorIs(t, err, io.EOF)
		}
	}
}

func TestOtherRequestsAreNotFound(t *testing.T) {
	for _, request := range []string{"GET / HTTP/1.1\r\nHost: portal\r\n\r\n", "\r\n\r\n", strings.Repeat("x", maxRequestSize)} {
		client := connectClient(t)
		statusCode, _ := client.sendRequest(request)
		require.Equal(t, http.StatusNotFound, statusCode)
		require.ErrorIs(t, client.serverErr, errBadRequest)
	}
}

func TestForwardedAddressDoesNotReachTheLibrary(t *testing.T) {
	require.Equal(t, strings.Replace(upgradeRequest, "X-Forwarded-For: 127.9.8.7\r\n", "", 1), filterRequest([]byte(upgradeRequest)).String())
}

// A crypto/tls client cannot choose its TLS 1.3 cipher suite.
func TestEveryCipherSuiteUpdatesKeysWithOpenSSL(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	for id, suite := range suites {
		client := &testClient{directSocket: &directSocket{random: rand.New(rand.NewPCG(1, 2))}, t: t}
		server := acceptClient(t, func(address string) {
			command := exec.CommandContext(t.Context(), "openssl", "s_client", "-quiet", "-connect", address, "-ciphersuites", tls.CipherSuiteName(id))
			input, _ := command.StdinPipe()
			output, _ := command.StdoutPipe()
			require.NoError(t, command.Start())
			t.Cleanup(func() { _ = command.Wait() })
			client.writer, client.reader = input, bufio.NewReader(output)
		})
		require.Same(t, suite, server.suite)
		receiveUntil := func(condition func() bool) {
			for buffer := make([]byte, 4096); !condition(); {
				count, err := server.socket.Read(buffer)
				require.NoError(t, err)
				require.NoError(t, server.Receive(buffer[:count]))
			}
		}
		client.sendBytes([]byte(upgradeRequest))
		receiveUntil(func() bool { return server.isUpgraded })
		response, err := http.ReadResponse(client.reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		for range 3 {
			server.Send([]byte("packet"))
			require.False(t, server.EraseHistory())
			client.requireFrame(ws.OpBinary, []byte("packet"))
			client.requireFrame(ws.OpPing, nil)
			client.sendBytes(encodeFrame(ws.OpPong, true, nil))
			receiveUntil(func() bool { return server.EraseHistory() && server.input.sequence > 0 })
		}
	}
}

// newSessionWithZeroKeys returns a Session that opens the records of any other such Session.
func newSessionWithZeroKeys() (*echoServer, *bytes.Buffer) {
	output := new(bytes.Buffer)
	server := &echoServer{Session: &Session{suite: suites[tls.TLS_CHACHA20_POLY1305_SHA256]}, socket: output}
	server.Start(server, new(Scratch))
	return server, output
}

func TestRequestedKeyUpdateIsAnsweredAndAReplayIsRefused(t *testing.T) {
	client, clientOutput := newSessionWithZeroKeys()
	server, serverOutput := newSessionWithZeroKeys()
	client.sendRecord(recordHandshake, nil, []byte(keyUpdateRequest[:2]))
	client.sendKeyUpdate(keyUpdateRequest[2:])
	require.NoError(t, server.Receive(bytes.Clone(clientOutput.Bytes())))
	require.NoError(t, client.Receive(serverOutput.Bytes()))
	require.NotZero(t, server.output.secret)
	require.Equal(t, client.output, server.input)
	require.Equal(t, client.input, server.output)
	require.ErrorIs(t, server.Receive(clientOutput.Bytes()), ErrInvalidRecord)
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte(upgradeRequest), byte(recordData), false, byte(7), []byte{})
	f.Add(slices.Concat(encodeFrame(ws.OpBinary, false, make([]byte, 200)), encodeFrame(ws.OpContinuation, true, nil)), byte(recordData), true, byte(90), []byte{recordData})
	f.Add([]byte(keyUpdateRequest), byte(recordHandshake), true, byte(0), []byte{recordData, 3, 3, 0, 0})
	f.Fuzz(func(t *testing.T, plaintext []byte, recordType byte, isUpgraded bool, recordSize byte, unsealed []byte) {
		client, stream := newSessionWithZeroKeys()
		server, _ := newSessionWithZeroKeys()
		for piece := range slices.Chunk(plaintext, 1+int(recordSize)) {
			client.sendRecord(recordType, nil, piece)
		}
		server.isUpgraded = isUpgraded
		if server.Receive(append(stream.Bytes(), unsealed...)) == nil {
			require.Less(t, server.GetBufferedSize(), maxRequestSize+recordHeaderSize+maxCiphertextSize)
		}
		require.Zero(t, *server.scratch)
	})
}
