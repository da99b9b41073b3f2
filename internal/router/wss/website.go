package wss

import (
	"bytes"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/router/erasure"
)

// DeadlineStream is a socket that an HTTP server can use.
type DeadlineStream interface {
	io.ReadWriteCloser
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
}

// HandshakeUnlisted is Handshake for an unlisted portal. It returns a session only if the client's first record requests secretPath, and
// the session's first Receive then answers that request. For any other client it returns visitor, from which an HTTP server reads
// all that the client has sent. Nothing that precedes that decision depends on the secret.
func HandshakeUnlisted(
	ctx context.Context, stream DeadlineStream, selectCertificate CertificateSelector, scheduler Scheduler, secretPath string,
) (session *Session, visitor *tls.Conn, err error) {
	defer erasure.ClearStack[handshakeFrame]()
	session = new(Session)
	transport := &websiteTransport{handshakeTransport: handshakeTransport{stream: stream, scheduler: scheduler}, deadlines: stream}
	config := newServerConfig(session, selectCertificate)
	config.MinVersion, config.NextProtos = tls.VersionTLS12, []string{"http/1.1"}
	visitor = tls.Server(transport, config)
	err = transport.runHandshake(ctx, visitor)
	transport.isHandshakeOver = true
	switch {
	case err == nil:
	case ctx.Err() != nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, new(*os.PathError)):
		return nil, nil, err // The client may be a phone that has given up.
	default:
		transport.discardInput()
		return nil, visitor, nil // The HTTP server gets the same error, and has its own response to a request without TLS.
	}
	if session.suite = suites[visitor.ConnectionState().CipherSuite]; session.suite == nil { // The client uses TLS 1.2.
		return nil, visitor, nil
	}
	stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
	record, err := readRecord(stream)
	if stop() && err == nil && session.isRequestFor(record, secretPath) {
		session.partialRecord.Append(record)
		clear(record)
		return session, nil, nil
	}
	*session, transport.unread = Session{}, record
	if len(record) == 0 {
		return nil, nil, err
	}
	return nil, visitor, nil
}

// readRecord reads no further than crypto/tls would before it refuses a record. It returns what it has read also with an error.
func readRecord(stream io.Reader) ([]byte, error) {
	record := make([]byte, recordHeaderSize)
	count, err := io.ReadFull(stream, record)
	size := int(binary.BigEndian.Uint16(record[3:]))
	if err != nil || record[0] != recordData || record[1] != 3 || record[2] != 3 || size > maxCiphertextSize {
		return record[:count], errors.Join(err, ErrInvalidRecord)
	}
	record = slices.Concat(record, make([]byte, size))
	count, err = io.ReadFull(stream, record[recordHeaderSize:])
	return record[:recordHeaderSize+count], err
}

// isRequestFor reports whether record, the first after the handshake, starts a request for path. It changes neither the session nor record.
func (s *Session) isRequestFor(record []byte, path string) bool {
	keys, nonce, expected := s.input, new([nonceSize]byte), []byte("GET "+path+" ")
	plaintext, err := keys.startRecord(s.suite, nonce).Open(nil, nonce[:], record[recordHeaderSize:], record[:recordHeaderSize])
	defer clear(plaintext)
	return err == nil && subtle.ConstantTimeCompare(plaintext[:min(len(plaintext), len(expected))], expected) == 1
}

// websiteTransport is a handshakeTransport that then serves an HTTP server. That server gets no address either.
type websiteTransport struct {
	handshakeTransport
	deadlines       DeadlineStream
	isHandshakeOver bool
	// unread is what HandshakeUnlisted has read after the handshake.
	unread []byte
}

func (t *websiteTransport) Read(buffer []byte) (int, error) {
	switch {
	case !t.isHandshakeOver:
		return t.handshakeTransport.Read(buffer)
	case len(t.unread) > 0:
		count := copy(buffer, t.unread)
		t.unread = t.unread[count:]
		return count, nil
	}
	count, err := t.stream.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = os.ErrDeadlineExceeded // A file wraps it in an error that is no net.Error, which crypto/tls takes for a permanent one.
	}
	return count, err
}

// discardInput reads what crypto/tls would have read ahead on a socket of its own. Unread input turns a close into a reset.
func (t *websiteTransport) discardInput() {
	_ = t.SetReadDeadline(time.Now().Add(time.Millisecond))
	_, _ = t.stream.Read(make([]byte, bytes.MinRead))
}

func (t *websiteTransport) SetDeadline(deadline time.Time) error {
	return errors.Join(t.SetReadDeadline(deadline), t.SetWriteDeadline(deadline))
}

func (t *websiteTransport) SetReadDeadline(deadline time.Time) error {
	return t.deadlines.SetReadDeadline(deadline)
}

func (t *websiteTransport) SetWriteDeadline(deadline time.Time) error {
	return t.deadlines.SetWriteDeadline(deadline)
}

func (*websiteTransport) LocalAddr() net.Addr  { return new(net.TCPAddr) }
func (*websiteTransport) RemoteAddr() net.Addr { return new(net.TCPAddr) }
