package sipgateway_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/sipgateway"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const password = "correct horse"

// testGateway is a gateway that can restart at the same address.
type testGateway struct {
	t             *testing.T
	profile       *client.Profile
	address       client.Address
	listenAddress netip.AddrPort
	contacts      *contacts.Store
	isDirectMedia bool
	maxCalls      uint16
	region        string
	log           logBuffer
	// writeMutex stalls the writes of the state file while a test holds it.
	writeMutex sync.Mutex
	// stop ends the gateway, and returns the result of Serve.
	stop func() error
}

// logBuffer is safe for concurrent use.
type logBuffer struct {
	mutex sync.Mutex
	text  []byte
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.text = append(b.text, data...)
	return len(data), nil
}

func (b *logBuffer) waitForText(t *testing.T, expected string) {
	t.Helper()
	require.Eventually(t, func() bool {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		return strings.Contains(string(b.text), expected)
	}, localphonetest.Timeout, pollInterval, expected)
}

func (g *testGateway) startGateway(password string) {
	g.t.Helper()
	var gateway *sipgateway.Gateway
	// Between its fork and its exec, a child process of another test holds the sockets of the previous gateway.
	require.EventuallyWithT(g.t, func(t *assert.CollectT) {
		var err error
		gateway, err = sipgateway.Listen(sipgateway.Config{
			Storage: blockingStorage{g.profile.GetStorage(), &g.writeMutex}, DirectMedia: g.isDirectMedia,
			Listen: g.listenAddress, Password: password, MaxCalls: max(g.maxCalls, 1), Contacts: g.contacts, Logger: slog.New(slog.NewTextHandler(&g.log, nil)),
		})
		require.NoError(t, err)
	}, localphonetest.Timeout, pollInterval)
	g.listenAddress = gateway.GetAddress()
	options := gateway.GetPhoneOptions()
	options.Region = g.region
	phone := localphonetest.StartPhone(g.t, g.profile, options)
	require.NoError(g.t, phone.Login(localphonetest.NewContext(g.t)))
	ctx, cancel := context.WithCancel(g.t.Context())
	results := make(chan error, 1)
	go func() {
		defer close(results)
		err := gateway.Serve(ctx, phone, phone.WaitOnline)
		_ = phone.Close()
		results <- err
	}()
	stop := func() error { cancel(); return localphonetest.Receive(g.t, results) }
	g.stop = stop
	g.t.Cleanup(func() { gateway.Close(); _ = stop() })
}

// softphone sends single SIP messages to a gateway.
type softphone struct {
	*testGateway
	socket net.Conn
	// stream and pending split a TCP stream into messages.
	stream  *sip.ParserStream
	pending []sip.Message
	// seen holds the messages received, to skip their retransmissions.
	seen map[string]bool
	// receivesReports stops receiveNew from accepting and skipping each MESSAGE.
	receivesReports bool
}

func (g *testGateway) newSoftphone(socket net.Conn) *softphone {
	g.t.Cleanup(func() { _ = socket.Close() })
	return &softphone{testGateway: g, socket: socket, stream: sip.NewParser().NewSIPStream(), seen: map[string]bool{}}
}

// addSoftphone returns a softphone at a new port.
func (g *testGateway) addSoftphone(transport string) *softphone {
	g.t.Helper()
	socket, err := net.Dial(transport, g.listenAddress.String())
	require.NoError(g.t, err)
	return g.newSoftphone(socket)
}

func startSoftphone(t *testing.T, network *cluster.Cluster, transport string, listenAddress netip.Addr, isDirectMedia bool) *softphone {
	t.Helper()
	profile := localphonetest.NewProfile(t, network, "Softphone")
	store, err := contacts.Open(profile)
	require.NoError(t, err)
	g := &testGateway{t: t, profile: profile, address: profile.GetAddress(), listenAddress: netip.AddrPortFrom(listenAddress, 0), contacts: store, isDirectMedia: isDirectMedia}
	g.startGateway(password)
	return g.addSoftphone(transport)
}

// runChecks gives each check a gateway with a softphone, and a peer. Checks mostly wait for protocol timers,
// so all run at once, whatever the number of CPUs. Media is direct, so that they can compare whole descriptions.
func runChecks(t *testing.T, network *cluster.Cluster, checks map[string]func(*testing.T, *softphone, localphonetest.Member)) {
	var subtests sync.WaitGroup
	for name, check := range checks {
		subtests.Go(func() {
			t.Run(name, func(t *testing.T) {
				s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
				check(t, s, localphonetest.LogIn(t, network, "Peer", client.Options{MaxCalls: 2, DirectMedia: true}))
			})
		})
	}
	subtests.Wait()
}

func startUDPSoftphone(t *testing.T, network *cluster.Cluster) *softphone {
	t.Helper()
	return startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), false)
}

func (s *softphone) newRequest(method sip.RequestMethod, user, body string, headers ...string) *sip.Request {
	s.t.Helper()
	if body != "" {
		headers = append(headers, "Content-Type: application/sdp")
	}
	local, remote := s.socket.LocalAddr(), s.socket.RemoteAddr()
	if !slices.ContainsFunc(headers, func(header string) bool { return strings.HasPrefix(header, "Contact:") }) {
		headers = append(headers, fmt.Sprintf("Contact: <sip:me@%s>", local))
	}
	lines := append([]string{
		fmt.Sprintf("%s sip:%s@%s SIP/2.0", method, user, remote),
		fmt.Sprintf("Via: SIP/2.0/%s %s;branch=%s", strings.ToUpper(local.Network()), local, sip.GenerateBranch()),
		fmt.Sprintf("From: <sip:me@%s>;tag=%s", remote, rand.Text()),
		fmt.Sprintf("To: <sip:%s@%s>", user, remote),
		"Call-ID: " + rand.Text(),
		"CSeq: 1 " + method.String(),
		fmt.Sprint("Content-Length: ", len(body)),
	}, headers...)
	message, err := sip.ParseMessage([]byte(strings.Join(lines, "\r\n") + "\r\n\r\n" + body))
	require.NoError(s.t, err)
	return message.(*sip.Request)
}

// continueDialog returns the next request of the dialog that response established for invite.
func (s *softphone) continueDialog(invite *sip.Request, response *sip.Response, method sip.RequestMethod, body string) *sip.Request {
	request := s.newRequest(method, "gateway", body)
	request.ReplaceHeader(invite.From())
	request.ReplaceHeader(response.To())
	request.ReplaceHeader(invite.CallID())
	request.CSeq().SeqNo = response.CSeq().SeqNo
	if method != sip.ACK {
		request.CSeq().SeqNo++
	}
	return request
}

func (s *softphone) send(message sip.Message) {
	s.t.Helper()
	_, err := s.socket.Write([]byte(message.String()))
	require.NoError(s.t, err)
}

func (s *softphone) receive() sip.Message {
	s.t.Helper()
	require.NoError(s.t, s.socket.SetReadDeadline(time.Now().Add(localphonetest.Timeout)))
	for buffer := make([]byte, 1<<16); len(s.pending) == 0; {
		size, err := s.socket.Read(buffer)
		require.NoError(s.t, err)
		err = s.stream.ParseSIPStream(buffer[:size], func(message sip.Message) { s.pending = append(s.pending, message) })
		if err != nil {
			require.ErrorIs(s.t, err, sip.ErrParseSipPartial)
		}
	}
	message := s.pending[0]
	s.pending = s.pending[1:]
	return message
}

// receiveNew skips retransmissions and 100 Trying, and responds to OPTIONS and INFO without looking the dialog up.
func (s *softphone) receiveNew() sip.Message {
	s.t.Helper()
	for deadline := time.Now().Add(localphonetest.Timeout); ; {
		require.True(s.t, time.Now().Before(deadline), "only probes and retransmissions have arrived")
		message := s.receive()
		if request, isRequest := message.(*sip.Request); isRequest && (request.Method == sip.OPTIONS || request.Method == sip.INFO || request.Method == sip.MESSAGE && !s.receivesReports) {
			s.respond(request, 200, "")
		} else if text := message.String(); !s.seen[text] && !strings.HasPrefix(text, "SIP/2.0 100") {
			s.seen[text] = true
			return message
		}
	}
}

func (s *softphone) expectResponse(code int) *sip.Response {
	s.t.Helper()
	message := s.receiveNew()
	response, isResponse := message.(*sip.Response)
	require.True(s.t, isResponse && response.StatusCode == code, "expected status %d, got:\n%s", code, message)
	return response
}

func (s *softphone) expectRequest(method sip.RequestMethod) *sip.Request {
	s.t.Helper()
	message := s.receiveNew()
	request, isRequest := message.(*sip.Request)
	require.True(s.t, isRequest && request.Method == method, "expected %s, got:\n%s", method, message)
	return request
}

// expectInvite skips the ACK of an earlier failure, which may precede or follow the INVITE.
func (s *softphone) expectInvite() *sip.Request {
	s.t.Helper()
	for {
		message := s.receiveNew()
		if message.CSeq().MethodName != sip.ACK {
			request, isRequest := message.(*sip.Request)
			require.True(s.t, isRequest && request.IsInvite(), "expected INVITE, got:\n%s", message)
			return request
		}
	}
}

func (s *softphone) respond(request *sip.Request, code int, body string, headers ...sip.Header) {
	s.t.Helper()
	if !request.To().Params.Has("tag") {
		request.To().Params.Add("tag", rand.Text())
	}
	response := sip.NewResponseFromRequest(request, code, "Status", []byte(body))
	if body != "" {
		response.AppendHeader(sip.NewHeader("Content-Type", "application/sdp"))
	}
	for _, header := range headers {
		response.AppendHeader(header)
	}
	s.send(response)
}

// sendWithPassword sends request, and then again with the response to the gateway's challenge.
func (s *softphone) sendWithPassword(request *sip.Request, password string) *sip.Request {
	s.t.Helper()
	s.send(request)
	challenge, err := digest.ParseChallenge(s.expectResponse(401).GetHeader("WWW-Authenticate").Value())
	require.NoError(s.t, err)
	credentials, err := digest.Digest(challenge, digest.Options{
		Method: request.Method.String(), URI: request.Recipient.String(), Username: "me", Password: password,
	})
	require.NoError(s.t, err)
	request.AppendHeader(sip.NewHeader("Authorization", credentials.String()))
	s.sendAgain(request)
	return request
}

// sendAgain sends request in a new transaction.
func (s *softphone) sendAgain(request *sip.Request) {
	request.Via().Params.Add("branch", sip.GenerateBranch())
	request.CSeq().SeqNo++
	s.send(request)
}

func (s *softphone) register(headers ...string) *sip.Response {
	s.t.Helper()
	s.sendWithPassword(s.newRequest(sip.REGISTER, "me", "", headers...), password)
	return s.expectResponse(200)
}

func (s *softphone) invite(user, body string, headers ...string) *sip.Request {
	s.t.Helper()
	return s.sendWithPassword(s.newRequest(sip.INVITE, user, body, headers...), password)
}
