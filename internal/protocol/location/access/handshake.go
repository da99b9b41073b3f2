package access

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/flynn/noise"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	handshakeResponseSize = wire.TokenSize + len(ResetToken{}) + 8 + 1 + 8 + 4
	// handshakeMessageSize is the length of both Noise messages. The first is padded to it.
	handshakeMessageSize = 32 + handshakeResponseSize + crypt.TagSize
)

// HandshakeResponse is the payload of the portal's handshake message.
type HandshakeResponse struct {
	Token      wire.Token
	ResetToken ResetToken
	// PortalTime is a sample for clock.Bounds. Deadlines in both directions are in the portal's clock,
	// so a portal learns nothing about a phone's.
	PortalTime       clock.Time
	ClockEpoch       uint8 // as in PortalStatus
	DirectoryVersion uint64
	// UnixTime is the portal's wall clock, rounded to the second.
	UnixTime uint32
}

func (w *HandshakeResponse) transcode(c *codec.Codec) {
	c.Array(w.Token[:])
	c.Array(w.ResetToken[:])
	codec.Uint64(c, &w.PortalTime)
	codec.Uint8(c, &w.ClockEpoch)
	codec.Uint64(c, &w.DirectoryVersion)
	codec.Uint32(c, &w.UnixTime)
}

func appendPrologue(destination []byte, id AttachmentID) []byte {
	return binary.BigEndian.AppendUint64(append(destination, "mist/3 access"...), uint64(id))
}

// Initiator is the phone's side of one handshake. A portal answers each ID once, so a phone whose
// handshake times out starts a new one.
type Initiator struct {
	// Packet is the initiation. The phone sets its Cookie when a portal asks for one.
	Packet    Packet
	Hello     Hello
	handshake *noise.HandshakeState
	// IDPreimage is the ID of the PacketAbandon for this handshake.
	IDPreimage AttachmentID
}

// NewInitiator starts a handshake with the portal that has portalKey, with an empty Hello and no IDPreimage.
func NewInitiator(portalKey [32]byte, random *crypt.Random) (*Initiator, error) {
	return newInitiator(portalKey, AttachmentID(random.Uint64()), Hello{}, random)
}

// NewInitiatorWithHello starts a handshake with the portal that has portalKey. It replaces a zero hello.Seed with a random one.
func NewInitiatorWithHello(portalKey [32]byte, hello Hello, random *crypt.Random) (*Initiator, error) {
	preimage := AttachmentID(random.Uint64())
	initiator, err := newInitiator(portalKey, preimage.DeriveID(), hello, random)
	if err == nil {
		initiator.IDPreimage = preimage
	}
	return initiator, err
}

func newInitiator(portalKey [32]byte, id AttachmentID, hello Hello, random *crypt.Random) (*Initiator, error) {
	var ephemeralKey crypt.Key
	random.Fill(ephemeralKey[:])
	defer clear(ephemeralKey[:])
	if hello.Seed == (crypt.LayerKey{}) {
		derived := ephemeralKey.Derive("attachment seed", nil)
		hello.Seed = crypt.LayerKey(derived[:])
	}
	handshake, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: crypt.NoiseSuite, Pattern: noise.HandshakeNK, Prologue: appendPrologue(nil, id),
		Initiator: true, PeerStatic: portalKey[:], Random: bytes.NewReader(ephemeralKey[:]),
	})
	if err != nil {
		return nil, fmt.Errorf("start portal handshake: %w", err)
	}
	message, _, _, err := handshake.WriteMessage(nil, codec.Append(nil, hello.transcode))
	if err != nil {
		return nil, fmt.Errorf("start portal handshake: %w", err)
	}
	return &Initiator{Packet: Packet{Kind: PacketInitiation, ID: id, Ciphertext: message}, Hello: hello, handshake: handshake}, nil
}

// Finish processes a PacketResponse. After a failure it can process another.
func (i *Initiator) Finish(response *Packet) (Session, HandshakeResponse, bool) {
	payload, uplink, downlink, err := i.handshake.ReadMessage(nil, response.Ciphertext)
	if err != nil {
		return Session{}, HandshakeResponse{}, false
	}
	var handshakeResponse HandshakeResponse
	isValid := codec.Parse(payload, func(c *codec.Codec) { handshakeResponse.transcode(c) })
	session, _ := newSessions(i.Packet.ID, &crypt.Transport{
		InitiatorKey: uplink.UnsafeKey(), ResponderKey: downlink.UnsafeKey(), Hash: crypt.Key(i.handshake.ChannelBinding()),
	})
	return session, handshakeResponse, isValid
}

// Responder is the portal's side of one handshake. It leaves nothing on the heap.
type Responder struct {
	Hello Hello
	id    AttachmentID
	noise crypt.Responder
}

// ReadInitiation decrypts into buffer, sets Hello, and reports whether initiation is for staticKey. It costs one X25519 operation.
func (r *Responder) ReadInitiation(buffer []byte, staticKey *crypt.PrivateKey, initiation *Packet) bool {
	var prologue [32]byte
	r.id = initiation.ID
	hello, isAuthentic := r.noise.ReadInitiation(buffer[:0], staticKey, appendPrologue(prologue[:0], r.id), initiation.Ciphertext)
	return isAuthentic && codec.Parse(hello, func(c *codec.Codec) { r.Hello.transcode(c) })
}

// WriteResponse appends the PacketResponse to destination. It costs two X25519 operations.
func (r *Responder) WriteResponse(destination []byte, handshakeResponse *HandshakeResponse, random *crypt.Random) (Session, []byte) {
	response := slices.Grow(destination, headerSize+handshakeMessageSize)
	response = binary.BigEndian.AppendUint64(append(response, Version, byte(PacketResponse)), uint64(r.id))
	// The handshake response is encrypted in place, behind the ephemeral key.
	start := len(response) + crypt.PublicKeySize
	encoded := codec.Append(response[start:start], func(c *codec.Codec) { handshakeResponse.transcode(c) })
	response, transport := r.noise.WriteResponse(response, encoded, random)
	_, session := newSessions(r.id, &transport)
	return session, response
}

// Respond is both steps of a Responder, for a handshake response that does not depend on the Hello.
func Respond(destination []byte, staticKey *crypt.PrivateKey, initiation *Packet, handshakeResponse *HandshakeResponse, random *crypt.Random) (Session, []byte, bool) {
	var responder Responder
	if !responder.ReadInitiation(destination[len(destination):], staticKey, initiation) {
		return Session{}, nil, false
	}
	session, response := responder.WriteResponse(destination, handshakeResponse, random)
	return session, response, true
}
