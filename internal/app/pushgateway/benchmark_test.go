package pushgateway

import (
	"context"
	"encoding/binary"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// startSlowService allows 100 streams per connection, and responds after 200 ms.
func startSlowService(b *testing.B) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(200 * time.Millisecond)
	}))
	server.EnableHTTP2, server.Config.HTTP2, server.Config.ErrorLog = true, &http.HTTP2Config{MaxConcurrentStreams: 100}, log.New(io.Discard, "", 0)
	server.StartTLS()
	b.Cleanup(server.Close)
	return server
}

// serveGateway returns a socket that is connected to g.
func serveGateway(b testing.TB, g *Gateway) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(b, err)
	client, err := net.DialUDP("udp", nil, socket.LocalAddr().(*net.UDPAddr))
	require.NoError(b, err)
	timed, err := NewSocket(socket)
	require.NoError(b, err)
	require.NoError(b, client.SetReadBuffer(readBufferSize))
	ctx, cancel := context.WithCancel(b.Context())
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(b, g.Serve(ctx, timed)) })
	b.Cleanup(func() { cancel(); serving.Wait(); _ = client.Close() })
	return client
}

// BenchmarkServe measures pushes from a cold start, with 4,096 attempts in progress that repeat their requests as
// a lighthouse does. The requests and the push service take their CPU time from the same process.
func BenchmarkServe(b *testing.B) {
	service := startSlowService(b)
	g := New(&servicefile.PushGateway{Seed: make([]byte, crypt.KeySize), Services: []string{service.URL}, Contact: "mailto:operator@example.org"}, io.Discard)
	g.serviceSenders[0].transport.TLSClientConfig = service.Client().Transport.(*http.Transport).TLSClientConfig
	client, random, directory := serveGateway(b, g), crypt.NewRandom(), g.keys.GetDirectory(g.services)
	tokens, accepted := make([]*push.SealedToken, b.N/burstSize+1), make([]chan struct{}, b.N)
	for index := range tokens {
		var err error
		tokens[index], err = push.SealToken(directory, *newSubscription(service.URL + "/" + strconv.Itoa(index)), random)
		require.NoError(b, err)
	}
	for index := range accepted {
		accepted[index] = make(chan struct{}, 1)
	}
	go func() {
		buffer := make([]byte, push.ReplySize)
		for size, err := client.Read(buffer); err == nil; size, err = client.Read(buffer) {
			var reply push.Reply
			if reply.Open(buffer[:size], g.keys.Request) && reply.Status == push.StatusAccepted {
				select {
				case accepted[binary.BigEndian.Uint64(reply.Attempt[:])-1] <- struct{}{}:
				default:
				}
			}
		}
	}()
	var startedCount atomic.Int64
	var attempts sync.WaitGroup
	b.ResetTimer()
	for range 4096 {
		attempts.Go(func() {
			for number := startedCount.Add(1); number <= int64(b.N); number = startedCount.Add(1) {
				request := push.Request{Time: time.Now().Unix(), Token: *tokens[int(number)%len(tokens)]}
				binary.BigEndian.PutUint64(request.Attempt[:], uint64(number))
				repeatRequest(client, request.Seal(nil, g.keys.Request), accepted[number-1])
			}
		})
	}
	attempts.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "pushes/s")
}

func repeatRequest(client *net.UDPConn, datagram []byte, accepted <-chan struct{}) {
	for {
		_, _ = client.Write(datagram)
		select {
		case <-accepted:
			return
		case <-time.After(timing.PushPollInterval):
		}
	}
}
