package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// ErrUnknownAuthority reports a certificate that none of the view's authorities signed.
var ErrUnknownAuthority = errors.New("certificate is not signed by a trusted authority")

// ValidityError reports a certificate that is not yet valid or has expired.
type ValidityError struct {
	// Router is the name of the certificate's holder: this router or a neighbor.
	Router                   string
	Now, NotBefore, NotAfter time.Time
}

// Error names the violated bound and the local time, because either may be wrong.
func (e *ValidityError) Error() string {
	condition, bound := "expired at", e.NotAfter
	if e.Now.Before(e.NotBefore) {
		condition, bound = "is not yet valid: it starts at", e.NotBefore
	}
	return fmt.Sprintf("certificate of %s %s %s, and the local clock reads %s",
		e.Router, condition, bound.UTC().Format(time.RFC3339), e.Now.UTC().Format(time.RFC3339))
}

// IssueCertificate returns a router's certificate in DER. history lists the network's authority keys.
func IssueCertificate(authority ed25519.PrivateKey, router *topology.Router, notBefore, notAfter time.Time, history ...topology.AuthorityKeyRecord) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: router.Name},
		NotBefore:   notBefore,
		NotAfter:    notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		URIs:        encodeHistory(history, authority),
	}
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "mist authority"}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, ed25519.PublicKey(router.PublicKey[:]), authority)
	if err != nil {
		return nil, fmt.Errorf("issue certificate of %s: %w", router.Name, err)
	}
	return certificate, nil
}

func isHeldBy(certificate *x509.Certificate, router *topology.Router) bool {
	return certificate.Subject.CommonName == router.Name && ed25519.PublicKey(router.PublicKey[:]).Equal(certificate.PublicKey)
}

func checkAuthority(certificate *x509.Certificate, authorities []ed25519.PublicKey) error {
	if !slices.ContainsFunc(authorities, func(authority ed25519.PublicKey) bool {
		return ed25519.Verify(authority, certificate.RawTBSCertificate, certificate.Signature)
	}) {
		return ErrUnknownAuthority
	}
	return nil
}

// IsIssuedBy reports whether authority has signed the DER certificate encoded.
func IsIssuedBy(encoded []byte, authority ed25519.PublicKey) bool {
	certificate, err := x509.ParseCertificate(encoded)
	return err == nil && checkAuthority(certificate, []ed25519.PublicKey{authority}) == nil
}

func checkValidity(certificate *x509.Certificate, now time.Time) error {
	if now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
		return &ValidityError{certificate.Subject.CommonName, now, certificate.NotBefore, certificate.NotAfter}
	}
	return nil
}
