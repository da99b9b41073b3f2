package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"net/url"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// A certificate lists its issuer's key and the ones before it. A router that was down while the authority's key
// was replaced can thus still open the links over which it catches up. That admits nobody else, because each
// end also requires the other's key in its view.

const (
	// historyPrefix starts the opaque part of each subject alternative name that holds a key and its endorsement.
	historyPrefix = "authority:"
	// maxHistoryLength keeps a certificate within a handshake message.
	maxHistoryLength = 8
)

func encodeHistory(history []topology.AuthorityKeyRecord, issuer ed25519.PrivateKey) (names []*url.URL) {
	end := 1 + slices.IndexFunc(history, func(entry topology.AuthorityKeyRecord) bool { return entry.PublicKey.Equal(issuer.Public()) })
	if end < 2 {
		return nil
	}
	for _, entry := range history[max(0, end-maxHistoryLength):end] {
		encoded := base64.RawURLEncoding.EncodeToString(slices.Concat(entry.PublicKey, entry.Endorsement))
		names = append(names, &url.URL{Scheme: "mist", Opaque: historyPrefix + encoded})
	}
	return names
}

func decodeHistory(certificate *x509.Certificate) (history []topology.AuthorityKeyRecord) {
	for _, name := range certificate.URIs {
		encoded, isHistory := strings.CutPrefix(name.Opaque, historyPrefix)
		if !isHistory {
			continue
		}
		decoded, err := base64.RawURLEncoding.DecodeString(encoded)
		if err != nil || len(decoded) < ed25519.PublicKeySize || len(history) == maxHistoryLength {
			return nil
		}
		history = append(history, topology.AuthorityKeyRecord{PublicKey: decoded[:ed25519.PublicKeySize], Endorsement: decoded[ed25519.PublicKeySize:]})
	}
	return history
}

// isRelatedAuthority reports whether certificate is signed by a successor of a trusted key, or by a predecessor
// of this router's own issuer.
func (c *Credentials) isRelatedAuthority(certificate *x509.Certificate) bool {
	var predecessors []ed25519.PublicKey
	for _, entry := range decodeHistory(c.certificate) {
		predecessors = append(predecessors, entry.PublicKey)
	}
	return checkAuthority(certificate, predecessors) == nil ||
		topology.VerifyThroughHistory(decodeHistory(certificate), certificate.RawTBSCertificate, certificate.Signature, c.view.Authorities) == nil
}
