// Package servicefile defines the secret files that the authority writes for the services behind the
// lighthouses: the issuer and the push gateways.
package servicefile

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The names of the files in a publication.
const (
	IssuerName      = "issuer.json"
	PushGatewayName = "push-gateway.json"
)

const format = 1

// Issuer is all that the issuer knows about its network.
type Issuer struct {
	Format int    `json:"format"`
	Seed   []byte `json:"seed"`
	// ChannelGeneration selects the key that the service shares with the lighthouses.
	ChannelGeneration uint32         `json:"channel_generation,omitempty"`
	Address           netip.AddrPort `json:"address"`
	Lifetime          time.Duration  `json:"lifetime_nanoseconds"`
	// Authorities and EarlierKeys, the issuer's own, have signed certificates that are still valid.
	Authorities []ed25519.PublicKey `json:"authorities"`
	EarlierKeys []ed25519.PublicKey `json:"earlier_keys,omitempty"`
	// RosterKey is the authority's public HPKE key, or empty.
	RosterKey []byte `json:"roster_key,omitempty"`
	// Homes holds the regional homes that an invitation can offer, by name.
	Homes map[string]topology.Home `json:"homes,omitempty"`
}

// FindHome returns the home with the name of a region, or topology.GlobalHomeName, in any letter case.
func (f *Issuer) FindHome(name string) (topology.Home, error) {
	home, isKnown := f.Homes[strings.ToLower(name)]
	if !isKnown && !strings.EqualFold(name, topology.GlobalHomeName) {
		return 0, fmt.Errorf("home %.80q is not among %q; after adding a home, copy the new %s from the authority's publication",
			name, append([]string{topology.GlobalHomeName}, slices.Sorted(maps.Keys(f.Homes))...), IssuerName)
	}
	return home, nil
}

// PushGateway is all that a push gateway knows about its network.
type PushGateway struct {
	Format int    `json:"format"`
	Seed   []byte `json:"seed"`
	// ChannelGeneration is as for an Issuer.
	ChannelGeneration uint32           `json:"channel_generation,omitempty"`
	Gateways          []netip.AddrPort `json:"gateways"`
	Services          []string         `json:"services"`
	Contact           string           `json:"contact"`
}

// GetKeys returns the gateway's keys.
func (f *PushGateway) GetKeys() *push.Keys {
	keys := push.DeriveKeys(crypt.Key(f.Seed))
	keys.Request = push.DeriveRequestKey(crypt.Key(f.Seed), f.ChannelGeneration)
	return keys
}

// Encode returns the file's contents.
func (f *Issuer) Encode() ([]byte, error) {
	f.Format = format
	return encodeFile(f)
}

// Encode returns the file's contents.
func (f *PushGateway) Encode() ([]byte, error) {
	f.Format = format
	return encodeFile(f)
}

func encodeFile(file any) ([]byte, error) {
	contents, err := json.MarshalIndent(file, "", "  ")
	return append(contents, '\n'), err
}

// ParseIssuer decodes and validates contents.
func ParseIssuer(contents []byte) (*Issuer, error) {
	return parseFile(contents, IssuerName, func(f *Issuer) bool {
		hasMalformedKey := len(f.Seed) != crypt.KeySize || len(f.RosterKey) != 0 && len(f.RosterKey) != crypt.KeySize ||
			slices.ContainsFunc(slices.Concat(f.Authorities, f.EarlierKeys), func(key ed25519.PublicKey) bool { return len(key) != ed25519.PublicKeySize })
		return !hasMalformedKey && f.Lifetime > 0 && f.Address.IsValid()
	})
}

// ParsePushGateway decodes and validates contents.
func ParsePushGateway(contents []byte) (*PushGateway, error) {
	file, err := parseFile(contents, PushGatewayName, func(f *PushGateway) bool {
		return len(f.Seed) == crypt.KeySize && len(f.Gateways) > 0 && len(f.Services) > 0
	})
	if err != nil {
		return nil, err
	}
	for _, service := range file.Services {
		if err := push.ValidateService(service); err != nil {
			return nil, fmt.Errorf("services: %w", err)
		}
	}
	return file, nil
}

// ReadPushGateway is ParsePushGateway for the file at path.
func ReadPushGateway(path string) (*PushGateway, error) {
	return textfile.ReadAndParse(path, ParsePushGateway)
}

func parseFile[F any](contents []byte, name string, isComplete func(*F) bool) (*F, error) {
	var header struct{ Format int }
	file := new(F)
	if json.Unmarshal(contents, &header) == nil && header.Format > format {
		return nil, fmt.Errorf("format %d is newer than this program's, %d", header.Format, format)
	}
	if json.Unmarshal(contents, file) != nil || header.Format != format || !isComplete(file) {
		return nil, fmt.Errorf("not a complete %s; copy it from the authority's publication", name)
	}
	return file, nil
}
