package linksetup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// rejectionError tells why one end does not accept the other. Unlike a network error it holds no address.
type rejectionError struct{ error }

func (e rejectionError) Unwrap() error { return e.error }

var (
	errWrongListenerKey = rejectionError{errors.New("peer does not know this router's key: it has another topology version, or is no neighbor")}
	errRefused          = rejectionError{errors.New("neighbor does not accept this router's certificate; its log has the cause")}
)

// handshake is one end of Noise XK, followed by one transport message:
//
//	-> e, es
//	<- e, ee
//	-> s, se, the dialer's offer
//	<- the listener's offer, or an empty payload that refuses the dialer
//
// The listener sends nothing to a peer that does not know its key, and its certificate only to a neighbor.
//
// The Noise library leaves its keys in freed memory, where they would reveal every key that a link derives
// from them. The link's secret therefore comes from the offers' key shares, which Noise authenticates.
// Their private halves exist only in this struct and on the event loop's stack.
type handshake struct {
	*Connector
	connection  *net.TCPConn
	credentials *pki.Credentials
	state       *noise.HandshakeState
	// replyCipher protects the listener's offer.
	replyCipher *noise.CipherState

	privateShare x25519.Key
	peerOffer    offer
	link         *Link
}

// runHandshake authenticates connection, as its dialer unless dialed is nil, and hands the link over.
func (c *Connector) runHandshake(ctx context.Context, connection *net.TCPConn, dialed *topology.Router) (*Link, error) {
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, timing.LinkHandshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()

	h := &handshake{Connector: c, connection: connection, credentials: c.currentCredentials.Load(), link: &Link{closed: make(chan struct{})}}
	defer clear(h.privateShare[:])
	config := noise.Config{
		CipherSuite: crypt.NoiseSuite, Pattern: noise.HandshakeXK, Prologue: fmt.Appendf(nil, "mist-link/%d", link.Version),
		StaticKeypair: h.credentials.GetLinkKey(),
	}
	run := h.runListener
	if dialed != nil {
		run = func() error { return h.runDialer(dialed) }
		config.Initiator, config.PeerStatic = true, pki.GetLinkPublicKey(dialed)
		h.link.Address = connection.RemoteAddr().(*net.TCPAddr).AddrPort() //nolint:forcetypeassert // The connection is TCP.
	}
	var err error
	h.state, err = noise.NewHandshakeState(config)
	if err != nil {
		return nil, err
	}
	return h.link, run()
}

func (h *handshake) runDialer(listener *topology.Router) error {
	if err := h.writeNoise(nil); err != nil {
		return err
	}
	if _, err := h.readNoise(errMalformedMessage); err != nil {
		return err
	}
	if err := h.writeNoise(h.createOffer(listener)); err != nil {
		return err
	}
	reply, err := readMessage(h.connection)
	if err != nil {
		return err
	}
	reply, err = h.replyCipher.Decrypt(nil, nil, reply)
	if err != nil {
		return err
	}
	if len(reply) == 0 {
		return errRefused
	}
	if _, err := h.verifyOffer(reply); err != nil {
		return err
	}
	return h.handOverLink()
}

func (h *handshake) runListener() error {
	if _, err := h.readNoise(errWrongListenerKey); err != nil {
		return err
	}
	if err := h.writeNoise(nil); err != nil {
		return err
	}
	request, err := h.readNoise(errMalformedMessage)
	if err != nil {
		return err
	}
	dialer, err := h.verifyOffer(request)
	if err != nil {
		_ = h.writeReply(nil) // The rejection is the error to report.
		return err
	}
	// The link exists before the dialer can send its first datagram.
	reply := h.createOffer(dialer)
	if err := h.handOverLink(); err != nil {
		return err
	}
	return h.writeReply(reply)
}

func (h *handshake) writeNoise(payload []byte) (err error) {
	var message []byte
	message, _, h.replyCipher, err = h.state.WriteMessage(nil, payload)
	if err != nil {
		return err
	}
	return writeMessage(h.connection, message)
}

// readNoise returns authenticationErr for a message that does not decrypt.
func (h *handshake) readNoise(authenticationErr error) (payload []byte, err error) {
	message, err := readMessage(h.connection)
	if err != nil {
		return nil, err
	}
	payload, _, h.replyCipher, err = h.state.ReadMessage(nil, message)
	if err != nil {
		return nil, authenticationErr
	}
	return payload, nil
}

func (h *handshake) writeReply(payload []byte) error {
	message, err := h.replyCipher.Encrypt(nil, nil, payload)
	if err != nil {
		return err
	}
	return writeMessage(h.connection, message)
}

// createOffer leaves the key share zero, which the peer rejects, if the event loop has stopped.
func (h *handshake) createOffer(peer *topology.Router) []byte {
	h.link.LocalIndex = h.getLocalIndex(peer.ID)
	created := offer{index: h.link.LocalIndex, unixTime: time.Now().Unix(), certificate: h.credentials.GetEncodedCertificate(), bootID: getBootID()}
	h.config.RunOnLoop(func() {
		_, _ = rand.Read(h.privateShare[:]) // Documented never to fail.
		x25519.KeyGen(&created.keyShare, &h.privateShare)
	})
	return created.encode()
}

func (h *handshake) verifyOffer(encoded []byte) (*topology.Router, error) {
	if !h.peerOffer.parse(encoded) {
		return nil, errMalformedMessage
	}
	peer, certificate, err := h.credentials.VerifyPeer(h.state.PeerStatic(), h.peerOffer.certificate, time.Now())
	if err != nil {
		return nil, rejectionError{err}
	}
	h.link.Certificate = certificate
	h.config.Clocks.RecordHandshakeTime(peer.ID, time.Unix(h.peerOffer.unixTime, 0))
	return peer, nil
}

func (h *handshake) handOverLink() error {
	err := context.Canceled
	h.config.RunOnLoop(func() {
		// This is the one-step key derivation of NIST SP 800-56C, over the handshake's hash.
		var input [x25519.Size + sha256.Size]byte
		copy(input[x25519.Size:], h.state.ChannelBinding())
		defer clear(input[:])
		if !x25519.Shared((*x25519.Key)(input[:]), &h.privateShare, &h.peerOffer.keyShare) {
			err = errMalformedMessage
			return
		}
		h.link.Descriptor, err = duplicateSocket(h.connection)
		if err == nil {
			h.link.Session = link.Session{Secret: sha256.Sum256(input[:]), RemoteIndex: h.peerOffer.index, PeerBootID: h.peerOffer.bootID}
			h.config.AdoptLink(h.link)
		}
	})
	return err
}
