package pushgateway

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// recordSize is the value that RFC 8291 shows. It only has to exceed the one record.
	recordSize = 4096
	saltSize   = 16
	// maxVAPIDTokens bounds the origins of a wildcard for which a signer holds a token.
	maxVAPIDTokens = 1024
)

// messageSecret is the result of the key exchange of RFC 8291 with one subscription.
type messageSecret struct {
	senderPublicKey [len(push.Subscription{}.PublicKey)]byte
	// inputKey is the IKM of section 3.3. Each message derives its own key and nonce from it and a new salt.
	inputKey [sha256.Size]byte
}

func newMessageSecret(subscription *push.Subscription) (messageSecret, error) {
	senderKey, err := ecdh.P256().GenerateKey(rand.Reader)
	if err != nil {
		return messageSecret{}, err
	}
	return deriveMessageSecret(subscription, senderKey)
}

func deriveMessageSecret(subscription *push.Subscription, senderKey *ecdh.PrivateKey) (secret messageSecret, _ error) {
	receiverKey, err := ecdh.P256().NewPublicKey(subscription.PublicKey[:])
	if err != nil {
		return secret, err
	}
	sharedSecret, err := senderKey.ECDH(receiverKey)
	if err != nil {
		return secret, err
	}
	copy(secret.senderPublicKey[:], senderKey.PublicKey().Bytes())
	inputKey, err := hkdf.Key(sha256.New, sharedSecret, subscription.AuthSecret[:], "WebPush: info\x00"+string(subscription.PublicKey[:])+string(secret.senderPublicKey[:]), sha256.Size)
	copy(secret.inputKey[:], inputKey)
	return secret, err
}

// encryptMessage returns the body that carries plaintext (RFC 8291).
func (s *messageSecret) encryptMessage(plaintext []byte) ([]byte, error) {
	salt := make([]byte, saltSize)
	_, _ = rand.Read(salt) // It never fails.
	return s.sealRecord(salt, plaintext)
}

func (s *messageSecret) sealRecord(salt, plaintext []byte) ([]byte, error) {
	const lastRecordDelimiter = 2
	extracted, secretErr := hkdf.Extract(sha256.New, s.inputKey[:], salt)
	key, keyErr := hkdf.Expand(sha256.New, extracted, "Content-Encoding: aes128gcm\x00", 16)
	nonce, nonceErr := hkdf.Expand(sha256.New, extracted, "Content-Encoding: nonce\x00", 12)
	block, blockErr := aes.NewCipher(key)
	if err := errors.Join(secretErr, keyErr, nonceErr, blockErr); err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	header := slices.Concat(salt, binary.BigEndian.AppendUint32(nil, recordSize), []byte{byte(len(s.senderPublicKey))}, s.senderPublicKey[:])
	return aead.Seal(header, nonce, slices.Concat(plaintext, []byte{lastRecordDelimiter}), nil), nil
}

// vapidSigner signs and reuses the tokens of RFC 8292. It is safe for concurrent use.
type vapidSigner struct {
	key     *ecdh.PrivateKey
	contact string

	mutex sync.Mutex
	// tokens is keyed by origin.
	tokens map[string]vapidToken
}

type vapidToken struct {
	authorization string
	// unixTime is the wall clock at the signature. The service judges the token by its own wall clock.
	unixTime int64
}

func newVAPIDSigner(key *ecdh.PrivateKey, contact string) *vapidSigner {
	return &vapidSigner{key: key, contact: contact, tokens: map[string]vapidToken{}}
}

// getAuthorization returns the Authorization header of a request to endpoint.
func (s *vapidSigner) getAuthorization(now time.Time, endpoint *url.URL) (_ string, err error) {
	origin := push.NormalizeOrigin(endpoint.Scheme + "://" + endpoint.Host)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	token := s.tokens[origin]
	if age := now.Sub(time.Unix(token.unixTime, 0)); age >= 0 && age < timing.VAPIDTokenLifetime/2 {
		return token.authorization, nil
	}
	token.authorization, err = s.signToken(origin, now.Add(timing.VAPIDTokenLifetime))
	if err != nil {
		return "", err
	}
	if len(s.tokens) == maxVAPIDTokens {
		clear(s.tokens)
	}
	s.tokens[origin] = vapidToken{token.authorization, now.Unix()}
	return token.authorization, nil
}

func (s *vapidSigner) signToken(origin string, expiry time.Time) (string, error) {
	const scalarSize = 32
	encode := base64.RawURLEncoding.EncodeToString
	claims, claimsErr := json.Marshal(map[string]any{"aud": origin, "exp": expiry.Unix(), "sub": s.contact})
	key, keyErr := ecdsa.ParseRawPrivateKey(elliptic.P256(), s.key.Bytes())
	if err := errors.Join(claimsErr, keyErr); err != nil {
		return "", err
	}
	signed := encode([]byte(`{"typ":"JWT","alg":"ES256"}`)) + "." + encode(claims)
	digest := sha256.Sum256([]byte(signed))
	first, second, err := ecdsa.Sign(rand.Reader, key, digest[:])
	if err != nil {
		return "", err
	}
	signature := slices.Concat(first.FillBytes(make([]byte, scalarSize)), second.FillBytes(make([]byte, scalarSize)))
	return "vapid t=" + signed + "." + encode(signature) + ", k=" + encode(s.key.PublicKey().Bytes()), nil
}
