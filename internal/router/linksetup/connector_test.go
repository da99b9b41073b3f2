package linksetup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/walltime"
)

// fixture is a dialer and a listener whose handshakes the test runs one at a time.
type fixture struct {
	*testing.T
	authority ed25519.PrivateKey
	socket    *net.TCPListener
	keys      map[topology.Router]ed25519.PrivateKey
	// relay dials spine.
	relay, spine topology.Router
}

type result struct {
	link *Link
	err  error
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	f := &fixture{T: t, authority: pki.GenerateKey(), socket: socket, keys: map[topology.Router]ed25519.PrivateKey{}}
	f.relay, f.spine = f.newRouter(1), f.newRouter(2)
	return f
}

func (f *fixture) newRouter(id topology.RouterID) topology.Router {
	key := pki.GenerateKey()
	router := topology.Router{ID: id, Name: fmt.Sprint("router-", id), Address: f.socket.Addr().String(), PublicKey: [32]byte(key[ed25519.SeedSize:])}
	f.keys[router] = key
	return router
}

func (f *fixture) newConnector(self topology.Router, validity time.Duration, neighbors ...topology.Router) *Connector {
	view := &topology.View{Self: self, Neighbors: neighbors, Authorities: []ed25519.PublicKey{topology.NewSigner(f.authority).GetPublicKey()}}
	certificate, err := pki.IssueCertificate(f.authority, &self, time.Now().Add(-2*time.Hour), time.Now().Add(validity))
	require.NoError(f, err)
	credentials, err := pki.NewCredentials(f.keys[self], certificate, view)
	require.NoError(f, err)
	config := Config{RunOnLoop: func(task func()) { task() }, AdoptLink: func(adopted *Link) { f.Cleanup(adopted.Close) }}
	config.Clocks = new(walltime.NeighborClocks)
	return NewConnector(config, &topology.View{}, credentials)
}

// accept runs serve on the next connection.
func (f *fixture) accept(serve func(*net.TCPConn) (*Link, error)) <-chan result {
	results := make(chan result, 1)
	go func() {
		var established *Link
		connection, err := f.socket.AcceptTCP()
		if err == nil {
			defer connection.Close()
			established, err = serve(connection)
		}
		results <- result{established, err}
	}()
	return results
}

func (f *fixture) acceptHandshake(listener *Connector) <-chan result {
	return f.accept(func(connection *net.TCPConn) (*Link, error) {
		return listener.runHandshake(f.Context(), connection, nil)
	})
}

func (f *fixture) connect(dialer, listener *Connector) (dialed, accepted result) {
	results := f.acceptHandshake(listener)
	dialed.link, dialed.err = dialer.dial(f.Context(), &f.spine)
	return dialed, <-results
}

func TestEachHandshakeGivesBothEndsANewSecret(t *testing.T) {
	f := newFixture(t)
	dialer, listener := f.newConnector(f.relay, time.Hour, f.spine), f.newConnector(f.spine, time.Hour, f.relay)
	listener.getLocalIndex(99)
	var previous link.Session
	for range 2 {
		dialed, accepted := f.connect(dialer, listener)
		require.NoError(t, errors.Join(dialed.err, accepted.err))
		require.Equal(t, link.Session{Secret: accepted.link.Session.Secret, RemoteIndex: 1, PeerBootID: getBootID()}, dialed.link.Session)
		require.NotZero(t, accepted.link.Session.PeerBootID)
		require.NotEqual(t, previous.Secret, dialed.link.Session.Secret)
		previous = dialed.link.Session
	}
}

func TestEitherEndRejectsBadCredentials(t *testing.T) {
	f := newFixture(t)
	dialer, listener := f.newConnector(f.relay, time.Hour, f.spine), f.newConnector(f.spine, time.Hour, f.relay)

	dialed, accepted := f.connect(f.newConnector(f.newRouter(f.relay.ID), time.Hour, f.spine), listener)
	require.ErrorIs(t, accepted.err, pki.ErrUnknownPeer)
	require.ErrorIs(t, dialed.err, errRefused, "a revoked dialer must not get the certificate")

	dialed, accepted = f.connect(dialer, f.newConnector(f.newRouter(f.spine.ID), time.Hour, f.relay))
	require.ErrorIs(t, accepted.err, errWrongListenerKey)
	require.ErrorIs(t, dialed.err, io.EOF, "a dialer that does not know the key must get no byte")

	_, accepted = f.connect(f.newConnector(f.relay, -time.Hour, f.spine), listener)
	require.ErrorContains(t, accepted.err, "router-1 expired at")
	dialed, _ = f.connect(dialer, f.newConnector(f.spine, -time.Hour, f.relay))
	require.ErrorContains(t, dialed.err, "router-2 expired at")
}

func TestStrangerReceivesNothing(t *testing.T) {
	f := newFixture(t)
	for request, expected := range map[string]error{
		"\x16\x03\x01\x00": errMalformedMessage, "\x80\x04\x00\x00": errOlderVersion, "\x80\x06\x00\x00": errNewerVersion,
		"POST": errMalformedMessage, "\x80\x05\x00\x00": errWrongListenerKey,
	} {
		results := f.acceptHandshake(f.newConnector(f.spine, time.Hour, f.relay))
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.spine.Address)
		require.NoError(t, err)
		_, err = connection.Write([]byte(request))
		require.NoError(t, err)
		reply, err := io.ReadAll(connection)
		require.NoError(t, errors.Join(err, connection.Close()))
		require.Empty(t, reply)
		require.ErrorIs(t, (<-results).err, expected)
	}
}

func TestDialerRefusesATLSListener(t *testing.T) {
	f := newFixture(t)
	f.accept(func(connection *net.TCPConn) (*Link, error) {
		return nil, tls.Server(connection, &tls.Config{MinVersion: tls.VersionTLS13}).HandshakeContext(t.Context())
	})
	_, err := f.newConnector(f.relay, time.Hour, f.spine).dial(t.Context(), &f.spine)
	require.ErrorIs(t, err, errMalformedMessage)
}

// answerLate answers one DNS query on a stream with the loopback address, after the connect timeout.
func answerLate(connection net.Conn) {
	defer connection.Close()
	var message dnsmessage.Message
	buffer := make([]byte, 512)
	if size, err := connection.Read(buffer); err != nil || message.Unpack(buffer[2:size]) != nil {
		return
	}
	message.Response, message.RecursionAvailable = true, true
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
		message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
	}
	reply, _ := message.Pack()
	<-time.After(timing.LinkConnectTimeout * 5 / 4)
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

func TestSlowLookupDoesNotPreventALink(t *testing.T) {
	f := newFixture(t)
	dialer, listener := f.newConnector(f.relay, time.Hour, f.spine), f.newConnector(f.spine, time.Hour, f.relay)
	dialer.config.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerLate(server)
		return client, nil
	}}
	f.spine.Address = strings.Replace(f.spine.Address, "127.0.0.1", "spine.test.", 1)
	f.acceptHandshake(listener)
	_, err := dialer.dial(t.Context(), &f.spine)
	require.NoError(t, err)
}

func TestOfferSkipsOptionalFields(t *testing.T) {
	expected, actual := offer{index: 0xffff, unixTime: 1 << 31, certificate: []byte("DER")}, offer{}
	require.True(t, actual.parse(append([]byte{codec.OptionBit | 1, 1, 0}, expected.encode()...)))
	require.Equal(t, expected, actual)
}

func FuzzHandshakeMessage(f *testing.F) {
	var valid bytes.Buffer
	require.NoError(f, writeMessage(&valid, (&offer{index: 1, certificate: []byte("DER")}).encode()))
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		var parsed offer
		if message, err := readMessage(bytes.NewReader(data)); err == nil && parsed.parse(message) {
			require.Equal(t, codec.SkipOptions(message), codec.SkipOptions(parsed.encode()))
		}
	})
}
