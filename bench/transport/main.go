// Command transport measures the CPU time of forwarding 300-byte frames between two links, for each
// candidate transport. It starts a source, a forwarder and a sink as three processes.
package main

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/vanterra/mist/internal/clock"
	"github.com/vanterra/mist/internal/crypt"
	"github.com/vanterra/mist/internal/eventloop"
	"github.com/vanterra/mist/internal/linktls"
	"github.com/vanterra/mist/internal/metrics"
	"github.com/vanterra/mist/internal/node"
	"github.com/vanterra/mist/internal/pki"
	"github.com/vanterra/mist/internal/topology"
)

const (
	source = iota
	forwarder
	sink
	frameSize = 300
)

var (
	variant   = flag.String("variant", "loop", "loop, goroutines or quic")
	rate      = flag.Int("rate", 5000, "frames per second")
	role      = flag.Int("role", forwarder, "")
	forwarded atomic.Int64
	ctx       = context.Background()
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getKey(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, 31), byte(index)))
}

func getRouter(index int) topology.Router {
	return topology.Router{
		ID: topology.RouterID(index + 1), Name: fmt.Sprint("r", index), Level: topology.Level(index + 1), Group: 1,
		Address: fmt.Sprintf("127.0.77.%d:17300", index+1), PublicKey: [32]byte(getKey(index)[32:]),
	}
}

func main() {
	flag.Parse()
	view := &topology.View{Self: getRouter(*role), Authorities: []ed25519.PublicKey{ed25519.PublicKey(getKey(9)[32:])}}
	for _, index := range []int{*role - 1, *role + 1} {
		if index >= source && index <= sink {
			view.Neighbors = append(view.Neighbors, getRouter(index))
		}
	}
	certificate := must(pki.IssueCertificate(getKey(9), &view.Self, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)))
	credentials := must(pki.NewCredentials(getKey(*role), certificate, view))
	if *variant == "loop" {
		go runLoop(view, credentials)
	} else {
		go runGoroutines(view, credentials)
	}
	if *role != forwarder {
		_, _ = io.Copy(io.Discard, os.Stdin) // Until the forwarder exits.
		return
	}
	for _, child := range []int{sink, source} {
		command := exec.Command(os.Args[0], append(os.Args[1:], fmt.Sprint("-role=", child))...)
		defer must(command.StdinPipe()).Close()
		must(0, command.Start())
	}
	time.Sleep(2 * time.Second)
	startCPU, startCount := readCPU(), forwarded.Load()
	time.Sleep(3 * time.Second)
	count := forwarded.Load() - startCount
	fmt.Printf("%s: %d frames/s, %.2f µs per frame\n", *variant, count/3, float64(readCPU()-startCPU)/1e3/float64(count))
}

func readCPU() int64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

type core struct {
	network node.Network
	next    clock.Time
}

func (c *core) SetView(clock.Time, *topology.View) {}

func (c *core) HandleFrame(_ clock.Time, frame node.Frame) {
	if *role == forwarder && c.network.Send(sink+1, frame.Class, frame.Deadline, frame.Payload) {
		forwarded.Add(1)
	}
}

func (c *core) Advance(now clock.Time) (clock.Time, error) {
	if *role != source {
		return clock.Never, nil
	}
	for c.next = max(c.next, now.Add(-10*time.Millisecond)); c.next <= now; c.next = c.next.Add(time.Second / time.Duration(*rate)) {
		c.network.Send(forwarder+1, node.ClassInCall, now.Add(time.Second), make([]byte, frameSize))
	}
	return c.next, nil
}

func runLoop(view *topology.View, credentials *pki.Credentials) {
	logger, set := slog.New(slog.DiscardHandler), metrics.NewSet()
	loop := must(eventloop.New(eventloop.Config{View: view, Credentials: credentials, Random: crypt.NewRandom(), Metrics: set, Logger: logger}))
	linktls.NewConnector(linktls.Config{Listener: must(net.Listen("tcp", view.Self.Address)), HandleStream: loop.AdoptStream, Metrics: set, Logger: logger}, view, credentials)
	must(0, loop.Run(ctx, &core{network: loop.Mesh}))
}

// runGoroutines is the conventional design: a reader and a writer for each link, around one core.
func runGoroutines(view *topology.View, credentials *pki.Credentials) {
	input, output := make(chan []byte, 4096), make(chan []byte, 4096)
	if *role != sink {
		go func() {
			writer := bufio.NewWriterSize(dial(credentials), 64<<10)
			for frame := range output {
				if _, _ = writer.Write(frame); len(output) == 0 {
					_ = writer.Flush()
				}
			}
		}()
	}
	if *role == source {
		for next := clock.Now().Add(time.Second); ; next = next.Add(time.Second / time.Duration(*rate)) {
			if wait := next.Sub(clock.Now()); wait > 0 {
				_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(wait))), nil)
			}
			output <- make([]byte, frameSize)
		}
	}
	go func() {
		reader := bufio.NewReaderSize(accept(view, credentials), 64<<10)
		for frame := make([]byte, frameSize); ; frame = make([]byte, frameSize) {
			if _, err := io.ReadFull(reader, frame); err != nil {
				return
			}
			input <- frame
		}
	}()
	for frame := range input {
		if *role == forwarder {
			output <- frame
			forwarded.Add(1)
		}
	}
}

func dial(credentials *pki.Credentials) io.Writer {
	time.Sleep(500 * time.Millisecond)
	next := getRouter(*role + 1)
	config := credentials.NewClientConfig(next.ID)
	if config.NextProtos = []string{"bench"}; *variant == "quic" {
		return must(must(quic.DialAddr(ctx, next.Address, config, nil)).OpenStream())
	}
	return must(tls.Dial("tcp", next.Address, config))
}

func accept(view *topology.View, credentials *pki.Credentials) io.Reader {
	config := credentials.NewServerConfig()
	if config.NextProtos = []string{"bench"}; *variant == "quic" {
		return must(must(must(quic.ListenAddr(view.Self.Address, config, nil)).Accept(ctx)).AcceptStream(ctx))
	}
	connection := must(must(tls.Listen("tcp", view.Self.Address, config)).Accept())
	must(0, connection.(*tls.Conn).Handshake())
	return connection
}
