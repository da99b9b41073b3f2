package phone

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"github.com/flynn/noise"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/compression"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// The number of bytes that the first Noise message adds to its payload.
const (
	withheldInviteOverhead = 32 + crypt.TagSize
	inviteOverhead         = withheldInviteOverhead + 32 + crypt.TagSize
)

// session is the end-to-end encryption of one call.
type session struct {
	// initiator is set at the caller until the callee has decided, and noiseResponse at the callee until the first record.
	initiator     *initiator
	noiseResponse []byte

	send, receive noise.Cipher
	// sendCounter is the last counter used, and receiveCounter the highest one opened. Every record is
	// idempotent, so there is no replay window. A body holds 32 bits of the counter, so a record beyond that
	// does not open, and no nonce repeats.
	sendCounter, receiveCounter uint64
}

func (s *session) isEstablished() bool { return s.send != nil }

// initiator lets a caller accept the response of a later process of the callee, after an earlier one has only acknowledged fragments.
type initiator struct {
	// handshake is nil once it has accepted response. restart then returns its state after the first message again.
	handshake *noise.HandshakeState
	response  []byte
	restart   func() (handshake *noise.HandshakeState, message []byte, err error)
}

// acceptResponse replaces the session's keys if response is new and authentic. sendCounter continues, so no nonce repeats.
func (s *session) acceptResponse(response []byte) {
	i := s.initiator
	if i == nil || bytes.Equal(response, i.response) {
		return
	}
	if i.handshake == nil {
		i.handshake, _, _ = i.restart() // It has succeeded before with the same input.
	}
	if _, toCallee, fromCallee, err := i.handshake.ReadMessage(nil, response); err == nil {
		i.handshake, i.response = nil, slices.Clone(response)
		s.send, s.receive, s.receiveCounter = toCallee.Cipher(), fromCallee.Cipher(), 0
	}
}

// finishHandshake discards the ephemeral key, after which the session accepts no other response.
func (s *session) finishHandshake() { s.initiator = nil }

// newHandshake binds the handshake to the call ID and to the callee's identity.
func newHandshake(id CallID, callee *identity.ID, isWithheld bool, config noise.Config) (*noise.HandshakeState, error) {
	config.CipherSuite, config.Pattern = crypt.NoiseSuite, noise.HandshakeIK
	if isWithheld {
		config.Pattern = noise.HandshakeNK
	}
	config.Prologue = slices.Concat([]byte("mist/2 call"), id[:], callee[:])
	return noise.NewHandshakeState(config)
}

// sealInvite returns the caller's session and the invite's fragments. The first is a whole Noise message,
// so that the callee can screen the caller before it acknowledges anything. It returns false
// if the callee's key is invalid.
func sealInvite(id CallID, attempt *Attempt, caller *Config, random *crypt.Random) (session, [][]byte, bool) {
	callee := attempt.Callee
	calleeKey, ok := callee.GetNoisePublicKey()
	var note []byte
	if r := attempt.referral; r != nil {
		callee, calleeKey, note, ok = r.blindedKey, r.blindedKey[:], r.note[:], true
		id = getReferredHandshakeID(id)
	}
	if !ok {
		return session{}, nil, false
	}
	config, overhead := noise.Config{Initiator: true, PeerStatic: calleeKey}, withheldInviteOverhead
	if !attempt.WithholdCallerID {
		config.StaticKeypair, overhead = caller.PrivateKey.GetNoiseKey(), inviteOverhead
	}
	description := compression.Compress(attempt.Description)
	contents := invitation{timeout: attempt.Timeout, certificate: caller.Certificate, description: description, sealedNote: note}
	payload := contents.append(make([]byte, 0, inviteCapacity), attempt.WithholdCallerID)
	parts := [][]byte{nil}
	capacity := inviteCapacity
	if attempt.mayBeProvisional {
		capacity = signaling.MaxProvisionalBodySize - inviteHeaderSize
	}
	if excess := overhead + len(payload) - capacity; excess > 0 {
		size := len(description) - excess - len(contents.restKey)
		if len(description) > 2*maxShortCount*inviteCapacity {
			size = 0 // The first fragment is repeated while the others may still occupy a thin link.
		}
		contents.description, contents.hasRest = description[:size], true
		random.Fill(contents.restKey[:])
		payload = contents.append(payload[:0], attempt.WithholdCallerID)
		parts = slices.AppendSeq(parts, slices.Chunk(sealRest(contents.restKey, description[size:]), inviteCapacity))
	}
	payload = append(payload, make([]byte, getPadding(inviteHeaderSize+overhead+len(payload)))...)
	var ephemeralKey crypt.Key
	random.Fill(ephemeralKey[:])
	isWithheld := attempt.WithholdCallerID
	start := func() (handshake *noise.HandshakeState, message []byte, err error) {
		config.Random = bytes.NewReader(ephemeralKey[:])
		if handshake, err = newHandshake(id, &callee, isWithheld, config); err == nil {
			message, _, _, err = handshake.WriteMessage(make([]byte, 0, overhead+len(payload)), payload)
		}
		return handshake, message, err
	}
	handshake, message, err := start()
	parts[0] = message
	return session{initiator: &initiator{handshake: handshake, restart: start}}, parts, err == nil
}

// sealRest encrypts the part of a description that follows the first fragment, padded to fill the last.
func sealRest(key crypt.Key, rest []byte) []byte {
	plaintext := codec.Append(nil, func(c *codec.Codec) {
		transcodeData(c, &rest, maxCompressedSize)
		c.Padding(getPadding(inviteHeaderSize + (lengthSize+len(rest)+crypt.TagSize-1)%inviteCapacity + 1))
	})
	return crypt.NoiseSuite.Cipher(key).Encrypt(nil, 0, nil, plaintext)
}

// openRest completes the description from the fragments after the first, and expands it.
func (i *invitation) openRest(parts [][]byte) (isValid bool) {
	rest, isValid := i.decryptRest(parts)
	if isValid {
		i.description, isValid = compression.Expand(slices.Concat(i.description, rest), MaxDescriptionSize)
	}
	return isValid
}

func (i *invitation) decryptRest(parts [][]byte) (rest []byte, isValid bool) {
	if !i.hasRest {
		return nil, len(parts) == 0
	}
	plaintext, err := crypt.NoiseSuite.Cipher(i.restKey).Decrypt(nil, 0, nil, slices.Concat(parts...))
	isValid = codec.Parse(plaintext, func(c *codec.Codec) {
		transcodeData(c, &rest, maxCompressedSize-len(i.description))
		transcodeTrailer(c)
	})
	return rest, err == nil && isValid
}

// openedInvite is an authentic invite to which the callee has not responded yet.
type openedInvite struct {
	invitation
	caller    Caller
	handshake *noise.HandshakeState
	// hasUnlistedSigner is set in a failed result of openInvite whose only defect is that no authority has signed its certificate.
	hasUnlistedSigner bool
}

// openInvite decrypts the first Noise message. Unless the caller ID is withheld, it requires a
// certificate from one of authorities for the static key that the handshake proved.
func openInvite(id CallID, isWithheld bool, message []byte, callee *identity.PrivateKey, authorities []ed25519.PublicKey, random *crypt.Random) (invite openedInvite, ok bool) {
	return readInvite(id, isWithheld, message, new(callee.GetID()), noise.Config{StaticKeypair: callee.GetNoiseKey(), Random: random}, authorities)
}

// readInvite is openInvite for the static key in config. callee is the key that the caller has addressed.
func readInvite(id CallID, isWithheld bool, message []byte, callee *identity.ID, config noise.Config, authorities []ed25519.PublicKey) (invite openedInvite, ok bool) {
	handshake, err := newHandshake(id, callee, isWithheld, config)
	if err != nil {
		return invite, false
	}
	payload, _, _, err := handshake.ReadMessage(nil, message)
	if err != nil || !invite.parse(payload, isWithheld) {
		return invite, false
	}
	invite.handshake, invite.caller.Withheld = handshake, isWithheld
	if isWithheld {
		return invite, true
	}
	invite.certificate.RestoreID([32]byte(handshake.PeerStatic()))
	invite.caller.ID, invite.caller.Home, invite.caller.DisplayName = invite.certificate.GetID(), invite.certificate.GetHome(), invite.certificate.GetDisplayName()
	callerKey, ok := invite.caller.ID.GetNoisePublicKey()
	if !ok || !bytes.Equal(callerKey, handshake.PeerStatic()) {
		return invite, false
	}
	invite.hasUnlistedSigner = !invite.certificate.Verify(authorities)
	return invite, !invite.hasUnlistedSigner
}

// respond completes the handshake at the callee.
func (i *openedInvite) respond() (session, bool) {
	message, fromCaller, toCaller, err := i.handshake.WriteMessage(make([]byte, 0, noiseResponseSize), nil)
	if err != nil {
		return session{}, false
	}
	return session{noiseResponse: message, send: toCaller.Cipher(), receive: fromCaller.Cipher()}, true
}

// sealRecord appends the body that carries r to destination. It overwrites scratch.
func (s *session) sealRecord(destination, scratch []byte, id CallID, r *record) []byte {
	s.sendCounter++
	header := body{form: formRecord, id: id, noiseResponse: s.noiseResponse, counter: uint32(s.sendCounter)}
	if s.noiseResponse != nil {
		header.form = formResponse
	}
	start := len(destination)
	destination = header.append(destination)
	plaintext := r.append(scratch[:0])
	plaintext = append(plaintext, make([]byte, getPadding(len(destination)-start+len(plaintext)+crypt.TagSize))...)
	return s.send.Encrypt(destination, s.sendCounter, nil, plaintext)
}

// openRecord authenticates a body, and completes the handshake at the caller if necessary. The record
// aliases scratch. isNewest reports that no later record has been opened.
func (s *session) openRecord(scratch []byte, b *body, r *record) (isNewest, ok bool) {
	if b.form == formResponse {
		s.acceptResponse(b.noiseResponse)
	}
	if !s.isEstablished() {
		return false, false
	}
	plaintext, err := s.receive.Decrypt(scratch[:0], uint64(b.counter), nil, b.ciphertext)
	if err != nil || !r.parse(plaintext) {
		return false, false
	}
	isNewest = uint64(b.counter) > s.receiveCounter
	s.noiseResponse, s.receiveCounter = nil, max(s.receiveCounter, uint64(b.counter))
	return isNewest, true
}
