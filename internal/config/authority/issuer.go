package authority

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func (a *Authority) deriveIssuerSeed(generation uint8) crypt.Key {
	return a.state.Members.Seed.Derive("issuer seed", []byte{generation})
}

// GetRosterKey returns the key that opens the issuer's roster.
func (a *Authority) GetRosterKey() *crypt.PrivateKey {
	return crypt.NewPrivateKey(a.state.Members.Seed.Derive("roster key", nil))
}

// listIssuerKeys returns the issuer's public signing keys of the generations from oldest to newest.
func (a *Authority) listIssuerKeys(oldest, newest uint8) (keys [][ed25519.PublicKeySize]byte) {
	for offset := range newest - oldest + 1 {
		signing := enrollment.DeriveKeys(a.deriveIssuerSeed(oldest+offset), 0).Signing
		keys = append(keys, [ed25519.PublicKeySize]byte(signing[ed25519.SeedSize:]))
	}
	return keys
}

// revokesIssuerKey reports whether next ends the trust in an issuer key of previous.
func revokesIssuerKey(previous, next *topologyfile.Network) bool {
	return previous.Issuer.View != nil && slices.ContainsFunc(previous.Issuer.View.SigningKeys, func(key [ed25519.PublicKeySize]byte) bool {
		return next.Issuer.View == nil || !slices.Contains(next.Issuer.View.SigningKeys, key)
	})
}

// retiresAuthorityKey reports whether next ends the trust in an authority key of previous.
func retiresAuthorityKey(previous, next *topologyfile.Network) bool {
	return slices.ContainsFunc(previous.Authorities, func(key ed25519.PublicKey) bool {
		return !slices.ContainsFunc(next.Authorities, func(other ed25519.PublicKey) bool { return key.Equal(other) })
	})
}

// invalidateResumptions replaces the lighthouses' keys if next ends the trust in a signer of memberships. A resumed
// registration shows no certificate, and is refused across key generations.
func (a *Authority) invalidateResumptions(next *topologyfile.Network, now time.Time) error {
	previous := a.getPublishedNetwork()
	if !revokesIssuerKey(previous, next) && !retiresAuthorityKey(previous, next) {
		return nil
	}
	for _, group := range previous.Groups {
		if group.Level != topology.Lighthouse {
			continue
		}
		if err := a.replaceExposedKeys(getGroupPath(group.Level, group.Name), now); err != nil {
			return err
		}
	}
	return nil
}

func getNextGeneration(generation uint8) uint8 { return min(generation, math.MaxUint8-1) + 1 }

func (a *Authority) assignIssuer(network *topologyfile.Network, spec *topologyfile.IssuerSpec) error {
	previous := a.getPublishedNetwork().Issuer
	if spec == nil {
		network.Issuer = topologyfile.Issuer{KeyGeneration: previous.KeyGeneration, OldestKeyGeneration: previous.OldestKeyGeneration}
		if previous.View != nil { // The removal revokes its keys for good.
			generation := getNextGeneration(previous.KeyGeneration)
			network.Issuer = topologyfile.Issuer{KeyGeneration: generation, OldestKeyGeneration: generation}
		}
		return nil
	}
	if spec.KeyGeneration < previous.KeyGeneration || spec.OldestKeyGeneration < previous.OldestKeyGeneration {
		return fmt.Errorf("issuer: key_generation and oldest_key_generation are %d and %d, expected at least the published %d and %d",
			spec.KeyGeneration, spec.OldestKeyGeneration, previous.KeyGeneration, previous.OldestKeyGeneration)
	}
	signingKeys := a.listIssuerKeys(spec.OldestKeyGeneration, spec.KeyGeneration)
	keys := enrollment.DeriveKeys(a.deriveIssuerSeed(spec.KeyGeneration), network.ChannelGeneration)
	network.Issuer = topologyfile.Issuer{
		KeyGeneration: spec.KeyGeneration, OldestKeyGeneration: spec.OldestKeyGeneration, HasRoster: spec.HasRoster,
		View:      &topology.IssuerView{Address: spec.Address, ChannelKey: keys.Channel, SigningKeys: signingKeys},
		Directory: &topology.IssuerDirectory{ExchangeKey: keys.Exchange.Public, Lifetime: spec.GetLifetime(), SigningKeys: signingKeys},
	}
	a.RecordLifetime(spec.GetLifetime())
	if len(network.Homes) > 0 {
		a.RecordLifetime(spec.GetLifetime() + timing.MaxCutDuration)
	}
	return nil
}

func (a *Authority) addIssuerFile(documents map[string][]byte, network *topologyfile.Network) (err error) {
	issuer := &network.Issuer
	if issuer.View == nil {
		return nil
	}
	seed := a.deriveIssuerSeed(issuer.KeyGeneration)
	file := servicefile.Issuer{
		Seed: seed[:], ChannelGeneration: network.ChannelGeneration, Address: issuer.View.Address, Lifetime: issuer.Directory.Lifetime, Authorities: network.Authorities,
	}
	for _, key := range issuer.View.SigningKeys[:len(issuer.View.SigningKeys)-1] {
		file.EarlierKeys = append(file.EarlierKeys, key[:])
	}
	file.Homes = map[string]topology.Home{}
	for _, id := range network.ListRegionalHomes() {
		file.Homes[network.GetHomeRegion(id)] = id
	}
	if issuer.HasRoster {
		file.RosterKey = a.GetRosterKey().Public[:]
	}
	documents[servicefile.IssuerName], err = file.Encode()
	return err
}

func (a *Authority) listIssuerChanges(next *topologyfile.Network, spec *topologyfile.IssuerSpec) (changes []string) {
	previous := a.getPublishedNetwork()
	if spec != nil && (!reflect.DeepEqual(previous.Issuer, next.Issuer) || !reflect.DeepEqual(previous.Authorities, next.Authorities) ||
		!slices.Equal(previous.ListRegionalHomes(), next.ListRegionalHomes())) {
		changes = append(changes, fmt.Sprintf("the issuer at %s needs the new %s", spec.Address, servicefile.IssuerName))
	}
	if previous.Issuer.View != nil && previous.Issuer.KeyGeneration != next.Issuer.KeyGeneration {
		changes = append(changes, "new issuer key: every phone renews its membership, and unused invitation codes become invalid")
	} else if previous.Issuer.View != nil && previous.ChannelGeneration != next.ChannelGeneration {
		changes = append(changes, "new key between the lighthouses and the issuer: unused invitation codes become invalid")
	}
	if revokesIssuerKey(previous, next) {
		changes = append(changes, "revoke an issuer key: every membership that it signed ends, and all lighthouse groups get new keys")
	}
	return changes
}
