// Package authority is the offline signer of a network. It enrolls routers, signs topologies, writes
// bundles, issues memberships, and revokes and rotates keys. No router imports it.
//
// Every change is only recorded in the authority's state until the next [Authority.Publish].
package authority

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// StateFile holds everything that the authority knows, private keys included. It is one file so
	// that every change is atomic.
	StateFile = "authority.json"

	// stateFormat 2 adds lineages, former routers and groups, TURN, and LostKeys. All are empty in format 1.
	// Format 3 adds DeliverySeed, format 4 Members, format 5 the channel generation and IntermediateSlots, and format 6 regional homes.
	stateFormat = 6
)

// Authority is the state of a network's authority. It is not safe for concurrent use.
type Authority struct {
	directory string
	state     state
}

// state is stored as JSON, so its field names are a format.
type state struct {
	Format int
	// Keys are the trusted authority keys, and History lists every key that there has been.
	Keys    rotation[ed25519.PrivateKey]
	History []topology.AuthorityKeyRecord
	// LostKeys were added after the backup from which this state was recovered. They are trusted until
	// the next StageRetire.
	LostKeys []ed25519.PublicKey
	// Routers holds the enrolled routers by name. A nil value marks a revoked router.
	Routers           map[string]*pki.Request
	RevokedRouterKeys [][32]byte
	// RevokedFormerRouters holds the revoked routers that had left the topology, and are known to be no portal or a named one.
	RevokedFormerRouters []topology.RouterKeyDigest `json:",omitempty"`
	// RevokedPortals is topology.Directory.RevokedPortals of the next version.
	RevokedPortals []topology.PortalKeyDigest `json:",omitempty"`
	// AbsentRouterKeys holds the keys whose enrollment a recovery ended, by name, so that they can still be revoked.
	AbsentRouterKeys map[string][32]byte `json:",omitempty"`
	// AbsentPortalDigests holds the result of findPortalDigest for the routers of AbsentRouterKeys.
	AbsentPortalDigests map[string]topology.PortalKeyDigest `json:",omitempty"`
	// RevokedMembers holds the hashes of the newest entries of Members.Revocations, oldest first.
	RevokedMembers [][32]byte
	Members        memberState
	// Secrets holds each group's secrets by getGroupPath, including those of former groups.
	Secrets map[string]*rotation[handle.Secret]
	// SecretHolders maps each router that was sent a secret to its group's path. It outlives the
	// router's entry in the topology, so that revoking a removed router still replaces the secret.
	SecretHolders map[string]string
	// HasExposedChannelKeys is set from the revocation of a global lighthouse until the next publication, which replaces
	// the keys that it shared with the issuer and the push gateways.
	HasExposedChannelKeys bool `json:",omitempty"`
	// ExposedHomes lists the regional homes for which the same holds.
	ExposedHomes []topology.Home `json:",omitempty"`
	// HasExposedGroupKeys is set from the withdrawal of a holder of group keys, or of a signer of memberships, until a
	// publication that replaces those keys is written.
	HasExposedGroupKeys bool `json:",omitempty"`
	// DeliverySeed derives each router's bundle.DeliveryKey. It is zero until a state of an older format publishes.
	DeliverySeed crypt.Key
	// Network is the last published version, or nil.
	Network     *topologyfile.Network
	PublishTime time.Time
	// Recovery is topology.Bootstrap.Recovery.
	Recovery topology.Recovery `json:",omitzero"`
	// RecentDirectories holds the directories after the oldest one that any new phone accepts, oldest first.
	RecentDirectories []directoryPublication `json:",omitempty"`
	// FirstBundleTimes holds the time of the publication that wrote each router's first bundle.
	FirstBundleTimes map[string]time.Time `json:",omitempty"`
	ClockHistory     clockHistory         `json:",omitzero"`
	// Unwritten is set from the signature of a version until all its output files are written.
	Unwritten *unwrittenPublication `json:",omitempty"`
}

// Create makes a new authority in directory, which must not hold one.
func Create(directory string) (*Authority, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if _, err := os.Lstat(filepath.Join(directory, StateFile)); err == nil {
		return nil, fmt.Errorf("%s already holds an authority; replacing it would orphan its network", directory)
	}
	key := pki.GenerateKey()
	authority := &Authority{directory, state{
		Format:        stateFormat,
		Keys:          rotation[ed25519.PrivateKey]{Keys: []ed25519.PrivateKey{key}},
		History:       topology.NewSigner(key).History,
		Routers:       map[string]*pki.Request{},
		Secrets:       map[string]*rotation[handle.Secret]{},
		SecretHolders: map[string]string{},
	}}
	crypt.NewRandom().Fill(authority.state.DeliverySeed[:])
	authority.state.initializeMembers(false)
	return authority, authority.saveState()
}

// Read returns the authority in directory. Use [Update] to change it.
func Read(directory string) (*Authority, error) {
	path := filepath.Join(directory, StateFile)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no authority; create one with `mist authority init`", directory)
	} else if err != nil {
		return nil, err
	}
	authority := &Authority{directory: directory}
	if err := authority.state.decode(contents); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return authority, nil
}

// Update locks the authority in directory, applies change, and saves the result unless it fails.
func Update(directory string, change func(*Authority) error) error {
	lock, err := textfile.LockDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = Read(directory) // Its error says what to do.
	}
	if err != nil {
		return err
	}
	defer lock.Close()
	authority, err := Read(directory)
	if err != nil {
		return err
	}
	if err := change(authority); err != nil {
		return err
	}
	return authority.saveState()
}

func (s *state) decode(contents []byte) error {
	if err := json.Unmarshal(contents, s); err != nil {
		return fmt.Errorf("state is corrupt: %w", err)
	}
	if s.Format < 1 || s.Format > stateFormat {
		return fmt.Errorf("state has format %d, expected 1 to %d", s.Format, stateFormat)
	}
	s.Format = stateFormat
	isIntact := s.Keys.isValid() && len(s.History) > 0 && s.Routers != nil && s.Secrets != nil && s.SecretHolders != nil &&
		!slices.ContainsFunc(s.Keys.Keys, func(key ed25519.PrivateKey) bool {
			return len(key) != ed25519.PrivateKeySize || !key.Equal(ed25519.NewKeyFromSeed(key.Seed()))
		})
	for _, secrets := range s.Secrets {
		isIntact = isIntact && secrets != nil && secrets.isValid()
	}
	if !isIntact || s.Unwritten != nil && !s.Unwritten.Predecessor.isValid() {
		return errors.New("state is corrupt: a key is missing or malformed")
	}
	if s.Members.Seed == (crypt.Key{}) {
		s.initializeMembers(true)
	}
	return errors.Join(s.Members.Revocations.Validate(), s.Members.ExpiredRevocations.Validate())
}

func (a *Authority) saveState() error {
	contents, err := json.Marshal(&a.state)
	if err != nil {
		return fmt.Errorf("encode the authority's state: %w", err)
	}
	return textfile.WritePrivate(filepath.Join(a.directory, StateFile), contents)
}

// GetNetwork returns the last published version, or nil. The caller must not change it.
func (a *Authority) GetNetwork() *topologyfile.Network { return a.state.Network }

// GetIssuingKey returns the key that signs router and membership certificates.
func (a *Authority) GetIssuingKey() ed25519.PrivateKey { return a.state.Keys.getActiveKey() }

// getSigner returns the signer of documents. It has the newest key even before that is active,
// because the history proves the key to readers that trust only an older one.
func (a *Authority) getSigner() topology.Signer {
	return topology.Signer{PrivateKey: a.state.Keys.getNewestKey(), History: a.state.History}
}

// EnrollRouter accepts the key in a router's request. A name keeps its key until it is revoked.
func (a *Authority) EnrollRouter(request pki.Request) error {
	if a.isRevokedRouterKey(request.PublicKey) {
		return fmt.Errorf("router %q: its key is revoked; create a new key and request", request.Name)
	}
	if key, found := a.findRouterKey(request.Name); found && key != request.PublicKey {
		return fmt.Errorf("router %q: is enrolled with another key; run `mist authority revoke-router %[1]s` first", request.Name)
	}
	for name, enrolled := range a.state.Routers {
		if enrolled != nil && enrolled.PublicKey == request.PublicKey && *enrolled != request {
			return fmt.Errorf("router %q: its key is already enrolled as %q", request.Name, name)
		}
	}
	a.state.Routers[request.Name] = &request
	delete(a.state.AbsentRouterKeys, request.Name)
	delete(a.state.AbsentPortalDigests, request.Name)
	return nil
}

// isRevokedRouterKey includes the keys of which a recovery found only the digest.
func (a *Authority) isRevokedRouterKey(key [32]byte) bool {
	return slices.Contains(a.state.RevokedRouterKeys, key) || slices.Contains(a.getPublishedNetwork().RevokedRouters, topology.HashRouterKey(key))
}

// findRouterKey returns a router's key unless it is revoked. After [Authority.Recover], only the
// topology or AbsentRouterKeys may have it.
func (a *Authority) findRouterKey(name string) (key [32]byte, found bool) {
	enrolled, isKnown := a.state.Routers[name]
	if enrolled != nil {
		return enrolled.PublicKey, true
	}
	if node := a.getPublishedNetwork().FindNode(name); node != nil && !isKnown {
		return node.PublicKey, true
	}
	key, found = a.state.AbsentRouterKeys[name]
	return key, found && !isKnown
}

// RevokeRouter withdraws a router's key for good. If the router has received its group's secret, it
// also adds a key generation to that group, and returns the group's path.
func (a *Authority) RevokeRouter(name string, now time.Time) (group string, err error) {
	key, found := a.findRouterKey(name)
	if _, isKnown := a.state.Routers[name]; !found && !isKnown {
		return "", fmt.Errorf("router %q is not enrolled", name)
	} else if !found {
		return "", fmt.Errorf("router %q is already revoked", name)
	}
	a.state.RevokedRouterKeys = append(a.state.RevokedRouterKeys, key)
	a.addRevokedPortals(a.findPortalDigest(name))
	a.revokeFormerRouter(name, key)
	a.state.Routers[name] = nil
	delete(a.state.AbsentRouterKeys, name)
	delete(a.state.AbsentPortalDigests, name)
	network := a.getPublishedNetwork()
	network.FormerNodes = slices.DeleteFunc(network.FormerNodes, func(node topologyfile.Node) bool { return node.Name == name })
	path, found := a.state.SecretHolders[name]
	if !found || a.state.Secrets[path] == nil {
		return "", nil
	}
	delete(a.state.SecretHolders, name)
	if strings.HasPrefix(path, getGroupPath(topology.Lighthouse, "")) {
		a.state.exposeChannelKeys(a.findGroupHome(path))
	}
	if !slices.Contains(a.ListGroups(), path) { // A former group has no traffic to keep, so it needs no stages.
		a.replaceSecrets(path, now, network.HandleEpoch)
		return "", nil
	}
	return path, a.replaceExposedKeys(path, now)
}
