package authority

import (
	"crypto/ed25519"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
)

// maxRetiredSignerCount applies to the authority's keys and to the issuer's. A call's record needs only those of its retention.
const maxRetiredSignerCount = 4

// listRetiredSigners returns topology.Directory.RetiredSigners for network. It uses only what a recovery restores.
func (a *Authority) listRetiredSigners(network *topologyfile.Network) (keys []ed25519.PublicKey) {
	for _, record := range slices.Backward(a.getSigner().History) {
		isTrusted := slices.ContainsFunc(network.Authorities, func(key ed25519.PublicKey) bool { return key.Equal(record.PublicKey) })
		if !isTrusted && len(keys) < maxRetiredSignerCount {
			keys = append(keys, record.PublicKey)
		}
	}
	if oldest := network.Issuer.OldestKeyGeneration; oldest > 0 {
		for _, key := range a.listIssuerKeys(oldest-min(oldest, maxRetiredSignerCount), oldest-1) {
			keys = append(keys, key[:])
		}
	}
	return keys
}
