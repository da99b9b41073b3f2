package client

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/unicode/norm"

	"github.com/vanterra/mist/internal/config/textfile"
)

const (
	// ageHeader starts an age file, and ageBlockType is the PEM type of its ASCII armor.
	ageHeader    = "age-encryption.org/"
	ageBlockType = "AGE ENCRYPTED FILE"
	// maxWorkFactor bounds the memory that a file can demand for scrypt to 1 GiB. age writes 18.
	maxWorkFactor = 20
)

// Secret encrypts a profile or an export in the age format. Set at most one field; the zero value means
// no encryption.
type Secret struct {
	// Passphrase is chosen by a person. Each use runs scrypt, which needs 256 MiB of memory.
	Passphrase string
	// Key is a result of [GenerateKey], which the application keeps in the platform's key store.
	Key string
}

// GenerateKey returns a random value for Secret.Key: an age X25519 identity.
func GenerateKey() (string, error) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return "", err
	}
	return key.String(), nil
}

// IsZero reports whether s means no encryption.
func (s Secret) IsZero() bool { return s == Secret{} }

// Format keeps the secret out of logs.
func (Secret) Format(state fmt.State, _ rune) { fmt.Fprint(state, "[secret]") }

// MarshalText keeps the secret out of structured logs, also as a field of another value.
func (s Secret) MarshalText() ([]byte, error) { return fmt.Append(nil, s), nil }

func (s Secret) parse() (age.Recipient, age.Identity, error) {
	switch {
	case s.IsZero():
		return nil, nil, ErrSecretRequired
	case s.Key != "" && s.Passphrase != "":
		return nil, nil, errors.New("both Secret.Passphrase and Secret.Key are set, expected one")
	case s.Key != "":
		key, err := age.ParseX25519Identity(strings.TrimSpace(s.Key))
		if err != nil { // Its text may quote a part of the key.
			return nil, nil, errors.New("malformed Secret.Key, expected a result of GenerateKey")
		}
		return key.Recipient(), key, nil
	}
	// Keyboards differ in how they encode an accented letter.
	passphrase := norm.NFC.String(s.Passphrase)
	recipient, recipientErr := age.NewScryptRecipient(passphrase)
	key, keyErr := age.NewScryptIdentity(passphrase)
	if err := errors.Join(recipientErr, keyErr); err != nil {
		return nil, nil, err
	}
	key.SetMaxWorkFactor(maxWorkFactor)
	return recipient, key, nil
}

// encryptText returns an armored age file, or plaintext itself if s is zero.
func (s Secret) encryptText(plaintext []byte) ([]byte, error) {
	if s.IsZero() {
		return plaintext, nil
	}
	recipient, _, err := s.parse()
	if err != nil {
		return nil, err
	}
	ciphertext, err := encryptBytes(plaintext, recipient)
	return pem.EncodeToMemory(&pem.Block{Type: ageBlockType, Bytes: ciphertext}), err
}

// decryptText returns the plaintext of a binary or armored age file, and any other PEM text as it is.
func (s Secret) decryptText(contents []byte) (plaintext []byte, wasEncrypted bool, err error) {
	ciphertext := contents
	if !hasAgeHeader(contents) {
		ciphertext, err = textfile.DecodePEM(contents, ageBlockType)
		if textfile.IsBlockMissing(err) {
			return contents, false, nil
		} else if err != nil {
			return nil, false, fmt.Errorf("%w: %w", ErrWrongFile, err)
		}
	}
	_, key, err := s.parse()
	if err != nil {
		return nil, true, err
	}
	plaintext, err = decryptBytes(ciphertext, key)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, true, ErrWrongSecret
	} else if err != nil {
		return nil, true, fmt.Errorf("%w: %w", ErrWrongFile, err)
	}
	return plaintext, true, nil
}

func hasAgeHeader(contents []byte) bool { return bytes.HasPrefix(contents, []byte(ageHeader)) }

func encryptBytes(plaintext []byte, recipient age.Recipient) ([]byte, error) {
	reader, err := age.EncryptReader(bytes.NewReader(plaintext), recipient)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func decryptBytes(ciphertext []byte, key age.Identity) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), key)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
