package topology

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

const (
	viewLabel      = "mist/1 view"
	directoryLabel = "mist/1 directory"
	bootstrapLabel = "mist/1 bootstrap"

	// BootstrapBlockType labels the PEM block of a bootstrap file.
	BootstrapBlockType = "MIST BOOTSTRAP"
)

// SignView returns the signed encoding of view.
func (s Signer) SignView(view *View) ([]byte, error) { return s.signDocument(viewLabel, view) }

// SignBootstrap returns the contents of a bootstrap file, which is PEM text.
func (s Signer) SignBootstrap(bootstrap *Bootstrap) ([]byte, error) {
	signed, err := s.signDocument(bootstrapLabel, bootstrap)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: BootstrapBlockType, Bytes: signed}), nil
}

// VerifyView decodes a view that one of trusted, or a successor of one, signed. The caller refuses
// an older Version, and then trusts the view's Authorities instead.
func VerifyView(signed []byte, trusted []ed25519.PublicKey) (*View, error) {
	return verifyDocument[View](viewLabel, signed, trusted)
}

// VerifyBootstrap decodes the PEM block of a bootstrap file that one of trusted, or a successor of one, signed.
func VerifyBootstrap(signed []byte, trusted []ed25519.PublicKey) (*Bootstrap, error) {
	return verifyDocument[Bootstrap](bootstrapLabel, signed, trusted)
}

// ParseView decodes a view that is a trust anchor, such as the one installed on a router. Its
// signature proves only that it is intact.
func ParseView(signed []byte) (*View, error) { return parseAnchor[View](viewLabel, signed) }

// ParseBootstrap decodes the PEM block of a bootstrap file. It is a phone's trust anchor, so its
// signature proves only that it is intact.
func ParseBootstrap(signed []byte) (*Bootstrap, error) {
	return parseAnchor[Bootstrap](bootstrapLabel, signed)
}

// document is a pointer to a signed type.
type document[T any] interface {
	*T
	// validate checks what readers rely on without checking it again.
	validate() error
}

func parseAnchor[T any, P document[T]](label string, signed []byte) (*T, error) {
	decoded, err := decodeEnvelope(signed)
	if err != nil {
		return nil, err
	}
	result, err := verifyDocument[T, P](label, signed, []ed25519.PublicKey{decoded.History[0].PublicKey})
	if errors.Is(err, ErrUntrusted) {
		return nil, errors.New("document is corrupt: its signature does not match")
	}
	return result, err
}

func verifyDocument[T any, P document[T]](label string, signed []byte, trusted []ed25519.PublicKey) (*T, error) {
	decoded, err := decodeEnvelope(signed)
	if err != nil {
		return nil, err
	}
	if err := decoded.verify(label, trusted); err != nil {
		return nil, err
	}
	result := new(T)
	if err := cbor.Unmarshal(decoded.Payload, result); err != nil {
		return nil, fmt.Errorf("document is malformed: %w", err)
	}
	if err := P(result).validate(); err != nil {
		return nil, err
	}
	return result, nil
}

func (v *View) validate() error {
	switch {
	case !slices.Contains(Levels[:], v.Self.Level) || v.Self.ID == 0:
		return errors.New("view does not name its router")
	case v.HandleEpoch <= 0:
		return errors.New("view has no handle epoch")
	case v.Self.Level == Lighthouse && len(v.Slots) != SlotCount, !v.hasValidSlotHistory():
		return errors.New("view of a lighthouse has no slot map")
	}
	return validateAuthorities(v.Authorities)
}

func (d *Directory) validate() error {
	if d.HandleEpoch <= 0 {
		return errors.New("directory has no handle epoch")
	}
	if len(d.Regions) == 0 {
		return errors.New("directory has no region")
	}
	return errors.Join(d.validateHomes(), validateAuthorities(d.Authorities), validateKeySizes(d.RetiredSigners))
}

func (b *Bootstrap) validate() error {
	if len(b.Regions) == 0 { // A file that a phone has derived from a portal link has regions without portals.
		return errors.New("bootstrap file has no region")
	}
	return validateAuthorities(b.Authorities)
}

func validateAuthorities(authorities []ed25519.PublicKey) error {
	if len(authorities) == 0 {
		return errors.New("document names no authority")
	}
	return validateKeySizes(authorities)
}

func validateKeySizes(keys []ed25519.PublicKey) error {
	if slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return len(key) != ed25519.PublicKeySize }) {
		return errMalformedAuthority
	}
	return nil
}
