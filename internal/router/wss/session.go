// Package wss is the server side of WebSocket over TLS 1.3, for a router that must forget its traffic.
//
// crypto/tls does only the handshake, because a tls.Conn keeps plaintext, byte counts and grown buffers
// that nobody can erase. A [Session] then protects records in its driver's buffers, and does no I/O. After
// [Session.EraseHistory] it differs from any other only by two secrets. See journal/websocket-erasure.md.
package wss

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/gobwas/ws"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/router/erasure"
)

// Constants of RFC 8446.
const (
	recordHeaderSize  = 5
	maxPlaintextSize  = 1 << 14
	maxCiphertextSize = maxPlaintextSize + 256

	recordAlert     = 21
	recordHandshake = 22
	recordData      = 23

	keyUpdate        = "\x18\x00\x00\x01\x00"
	keyUpdateRequest = "\x18\x00\x00\x01\x01"
	closeNotify      = "\x01\x00"
)

// ErrInvalidRecord is an error of Session.Receive.
var ErrInvalidRecord = errors.New("TLS record is malformed, forged or unexpected")

// Driver connects a Session to its socket and its consumer. Neither may retain an argument.
type Driver interface {
	// HandleMessage receives a binary message. It may call Session.Send.
	HandleMessage(message []byte)
	// WriteRecord appends record to the byte stream.
	WriteRecord(record []byte)
}

// Scratch is the working memory that the sessions of one goroutine share. It is zero between calls.
type Scratch struct {
	nonce  [nonceSize]byte
	record [recordHeaderSize + maxFrameHeaderSize + access.MaxPacketSize + 1 + tagSize]byte
}

// Session is one connection after its TLS handshake.
type Session struct {
	driver  Driver
	scratch *Scratch
	suite   *suite
	// Each layer's incomplete input. partialFrame holds the HTTP request until the upgrade.
	partialRecord, partialKeyUpdate, partialFrame, partialMessage erasure.Buffer

	input, output trafficKeys

	isUpgraded, isFragmented bool
	// hasHistory reports that the sequence numbers count traffic since the last key update.
	hasHistory          bool
	isAwaitingKeyUpdate bool
}

// Start must precede the other methods.
func (s *Session) Start(driver Driver, scratch *Scratch) { s.driver, s.scratch = driver, scratch }

// Receive processes the next bytes of the stream. It decrypts in place, so the caller must clear data.
// After an error, which is io.EOF for an orderly close, only Close may follow, or RejectStream after ErrInvalidRecord.
func (s *Session) Receive(data []byte) error {
	for data = s.partialRecord.Join(data); len(data) >= recordHeaderSize; {
		end := recordHeaderSize + int(binary.BigEndian.Uint16(data[3:]))
		if data[0] != recordData || end > recordHeaderSize+maxCiphertextSize {
			return ErrInvalidRecord
		}
		if len(data) < end {
			break
		}
		if err := s.receiveRecord(data[:recordHeaderSize], data[recordHeaderSize:end]); err != nil {
			return err
		}
		data = data[end:]
	}
	s.partialRecord.Keep(data)
	return nil
}

func (s *Session) receiveRecord(header, ciphertext []byte) error {
	nonce := &s.scratch.nonce
	plaintext, err := s.input.startRecord(s.suite, nonce).Open(ciphertext[:0], nonce[:], ciphertext, header)
	clear(nonce[:])
	typeIndex := len(plaintext) - 1
	for typeIndex >= 0 && plaintext[typeIndex] == 0 {
		typeIndex--
	}
	if err != nil || typeIndex < 0 || len(plaintext) > maxPlaintextSize+1 {
		return ErrInvalidRecord
	}
	switch content := plaintext[:typeIndex]; plaintext[typeIndex] {
	case recordData:
		return s.receivePlaintext(content)
	case recordHandshake:
		return s.receiveKeyUpdate(content)
	case recordAlert:
		return io.EOF
	}
	return ErrInvalidRecord
}

// receiveKeyUpdate handles the only handshake message that a client may still send.
func (s *Session) receiveKeyUpdate(content []byte) error {
	message := s.partialKeyUpdate.Join(content)
	switch {
	case len(content) > 0 && len(message) < len(keyUpdate):
		s.partialKeyUpdate.Keep(message)
		return nil
	case string(message) == keyUpdateRequest:
		s.sendKeyUpdate(keyUpdate)
	case string(message) != keyUpdate:
		return ErrInvalidRecord
	}
	s.partialKeyUpdate.Erase()
	s.input.advanceSecret(s.suite)
	s.isAwaitingKeyUpdate = false
	return nil
}

func (s *Session) sendKeyUpdate(message string) {
	s.sendRecord(recordHandshake, nil, []byte(message))
	s.output.advanceSecret(s.suite)
}

// sendRecord seals the concatenation of prefix and content, which must fit Scratch.record.
func (s *Session) sendRecord(recordType byte, prefix, content []byte) {
	header := append(s.scratch.record[:0], recordData, 3, 3)
	header = binary.BigEndian.AppendUint16(header, uint16(len(prefix)+len(content)+1+tagSize))
	plaintext := append(append(append(header[recordHeaderSize:], prefix...), content...), recordType)
	nonce := &s.scratch.nonce
	sealed := s.output.startRecord(s.suite, nonce).Seal(plaintext[:0], nonce[:], plaintext, header)
	record := header[:recordHeaderSize+len(sealed)]
	s.driver.WriteRecord(record)
	clear(record)
	clear(nonce[:])
}

// EraseHistory is called periodically. It reports whether the Session shows no trace of traffic, and
// otherwise starts the key update that resets both sequence numbers.
func (s *Session) EraseHistory() bool {
	if s.hasHistory && !s.isAwaitingKeyUpdate {
		// OpenSSL and BoringSSL defer their KeyUpdate until they next write, and the ping makes them write.
		s.sendKeyUpdate(keyUpdateRequest)
		s.sendFrame(ws.OpPing, nil)
		s.hasHistory, s.isAwaitingKeyUpdate = false, true
	}
	s.input.discardCipher()
	s.output.discardCipher()
	return s.isUpgraded && !s.isAwaitingKeyUpdate && s.GetBufferedSize() == 0
}

// IsUpgraded reports whether the WebSocket handshake is complete.
func (s *Session) IsUpgraded() bool { return s.isUpgraded }

// IsAwaitingKeyUpdate reports whether the client has yet to answer the request of EraseHistory.
func (s *Session) IsAwaitingKeyUpdate() bool { return s.isAwaitingKeyUpdate }

// Invalidate gives an upgraded Session the state that follows a key update, but with random secrets. The next record in
// either direction therefore fails to decrypt.
func (s *Session) Invalidate() {
	s.eraseBuffers()
	s.isFragmented, s.hasHistory, s.isAwaitingKeyUpdate = false, false, false
	for _, keys := range [...]*trafficKeys{&s.input, &s.output} {
		*keys = trafficKeys{sequence: 1}
		crypt.NewRandom().Fill(keys.secret[:s.suite.hash.Size()])
	}
}

// RejectStream discards the input so far. The request of the next EraseHistory, which the client cannot decrypt, makes
// that close the connection. An alert would distinguish the connection by its byte count.
func (s *Session) RejectStream() {
	wasAwaitingKeyUpdate := s.isAwaitingKeyUpdate
	s.Invalidate()
	s.hasHistory, s.isAwaitingKeyUpdate = true, wasAwaitingKeyUpdate
}

// GetBufferedSize returns the number of bytes of incomplete input.
func (s *Session) GetBufferedSize() int {
	return s.partialRecord.Len() + s.partialKeyUpdate.Len() + s.partialFrame.Len() + s.partialMessage.Len()
}

// Close writes the closure alert and erases the Session.
func (s *Session) Close() {
	s.sendRecord(recordAlert, nil, []byte(closeNotify))
	s.eraseBuffers()
	*s = Session{}
}

func (s *Session) eraseBuffers() {
	for _, buffer := range []*erasure.Buffer{&s.partialRecord, &s.partialKeyUpdate, &s.partialFrame, &s.partialMessage} {
		buffer.Erase()
	}
}
