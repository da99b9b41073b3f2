package wss

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"slices"

	"golang.org/x/crypto/acme"

	"github.com/vanterra/mist/internal/router/erasure"
)

// handshakeFrame is deeper than the calls of crypto/tls, and fits a stack of 64 KiB.
type handshakeFrame [56 << 10]byte

// Scheduler decides when a handshake does its public-key operations.
type Scheduler interface {
	// Acquire blocks until they may start. An error ends the handshake.
	Acquire() error
	// Release follows each successful Acquire, before the handshake waits for the network.
	Release()
}

// CertificateSelector returns the certificate for a client. It must not block.
type CertificateSelector func(hello *tls.ClientHelloInfo) *tls.Certificate

// IsChallenge reports whether hello is that of a certificate authority which validates the portal's name (RFC 8737).
func IsChallenge(hello *tls.ClientHelloInfo) bool {
	return slices.Equal(hello.SupportedProtos, []string{acme.ALPNProto})
}

// Handshake runs the server's TLS 1.3 handshake. It reads nothing beyond the client's Finished, and
// closes stream only if ctx ends. The copies of the secrets that crypto/tls leaves are all garbage.
func Handshake(ctx context.Context, stream io.ReadWriteCloser, selectCertificate CertificateSelector, scheduler Scheduler) (*Session, error) {
	session, transport := new(Session), &handshakeTransport{stream: stream, scheduler: scheduler}
	connection := tls.Server(transport, newServerConfig(session, selectCertificate))
	if err := transport.runHandshake(ctx, connection); err != nil {
		return nil, err
	}
	id := connection.ConnectionState().CipherSuite
	session.suite = suites[id]
	if session.suite == nil {
		return nil, fmt.Errorf("cipher suite %#04x is not supported", id)
	}
	return session, nil
}

// newServerConfig returns a configuration that gives session its secrets.
func newServerConfig(session *Session, selectCertificate CertificateSelector) *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		MaxVersion: tls.VersionTLS13,
		// A ticket would let the portal link a phone's visits. It would also use a sequence number.
		SessionTicketsDisabled: true,
		KeyLogWriter:           secretWriter{session},
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config.Certificates = []tls.Certificate{*selectCertificate(hello)}
		if IsChallenge(hello) {
			config.NextProtos = hello.SupportedProtos
		}
		return config, nil
	}
	return config
}

// secretWriter copies the first traffic secrets from key log lines into a Session.
type secretWriter struct{ session *Session }

func (w secretWriter) Write(line []byte) (_ int, err error) {
	secret := bytes.TrimSpace(line[bytes.LastIndexByte(line, ' '):])
	switch {
	case bytes.HasPrefix(line, []byte("CLIENT_TRAFFIC_SECRET_0 ")):
		_, err = hex.Decode(w.session.input.secret[:], secret)
	case bytes.HasPrefix(line, []byte("SERVER_TRAFFIC_SECRET_0 ")):
		_, err = hex.Decode(w.session.output.secret[:], secret)
	}
	// Package fmt has the line in a pooled buffer, which the next formatting reuses.
	_, _ = fmt.Fprintf(io.Discard, "%*s", len(line), "")
	return len(line), err
}

// handshakeTransport is a net.Conn without addresses whose reads stop at each record boundary.
type handshakeTransport struct {
	net.Conn  // It is nil: a handshake uses only the methods below.
	stream    io.ReadWriteCloser
	scheduler Scheduler

	header [recordHeaderSize]byte
	// offset is the number of bytes read of the current record.
	offset                    int
	isScheduled, wasScheduled bool
}

// runHandshake runs that of connection, which uses t.
func (t *handshakeTransport) runHandshake(ctx context.Context, connection *tls.Conn) error {
	err := connection.HandshakeContext(ctx)
	t.release()
	if t.wasScheduled {
		erasure.ClearStack[handshakeFrame]()
	}
	return err
}

// getRecordEnd returns the offset at which the next read must stop.
func (t *handshakeTransport) getRecordEnd() int {
	if t.offset < recordHeaderSize {
		return recordHeaderSize
	}
	return recordHeaderSize + int(binary.BigEndian.Uint16(t.header[3:]))
}

func (t *handshakeTransport) Read(buffer []byte) (int, error) {
	t.release()
	count, err := t.stream.Read(buffer[:min(len(buffer), t.getRecordEnd()-t.offset)])
	copy(t.header[min(t.offset, recordHeaderSize):], buffer[:count])
	t.offset += count
	if err != nil || t.offset < t.getRecordEnd() {
		return count, err
	}
	// Only a ClientHello has this type outside the encryption.
	t.offset = 0
	if t.header[0] == recordHandshake {
		if err := t.scheduler.Acquire(); err != nil {
			return 0, err
		}
		t.isScheduled, t.wasScheduled = true, true
		erasure.ClearStack[handshakeFrame]()
	}
	return count, nil
}

func (t *handshakeTransport) Write(data []byte) (int, error) {
	t.release()
	return t.stream.Write(data)
}

func (t *handshakeTransport) Close() error { return t.stream.Close() }

func (t *handshakeTransport) release() {
	if t.isScheduled {
		t.isScheduled = false
		t.scheduler.Release()
	}
}
