package bundle

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const acceptedFormat = 1

// errStaleAuthority gives the cause and the remedy of every rollback that a higher version can hold.
var errStaleAuthority = errors.New("the authority was restored from an older backup; run `mist authority recover`, then sign again")

// record is what a bundle commits a router to. It holds no secret, and is stored as JSON in AcceptedFile.
type record struct {
	Format int
	// View and Directory are signed.
	View, Directory []byte
	// Secrets is ordered from the oldest generation.
	Secrets []secretDigest

	view      *topology.View
	directory *topology.Directory
}

type secretDigest struct {
	Generation uint8
	Digest     []byte
}

func newRecord(contents *Contents) (*record, error) {
	result := &record{Format: acceptedFormat, View: contents.View, Directory: contents.Directory}
	for index := range contents.Secrets {
		secret := &contents.Secrets[index]
		digest := secret.ExchangeSeed.Derive("secret digest", nil)
		result.Secrets = append(result.Secrets, secretDigest{secret.Generation, digest[:]})
	}
	return result, result.parseDocuments()
}

func (r *record) parseDocuments() (err error) {
	if r.Format != acceptedFormat {
		return fmt.Errorf("file has format %d, expected %d", r.Format, acceptedFormat)
	}
	r.view, err = topology.ParseView(r.View)
	if err != nil {
		return fmt.Errorf("topology: %w", err)
	}
	if r.view.Self.Level != topology.Portal && len(r.Directory) == 0 {
		return nil
	}
	r.directory, err = topology.VerifyDirectory(r.Directory, r.view.Authorities)
	if err != nil {
		return fmt.Errorf("directory: %w", err)
	}
	return nil
}

// readRecord returns nil if the file does not exist.
func readRecord(path string) (result *record, err error) {
	encoded, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return result, nil
	} else if err != nil {
		return nil, err
	}
	result = new(record)
	err = json.Unmarshal(encoded, result)
	if err == nil {
		err = result.parseDocuments()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w; delete the file to trust the installed bundle", path, err)
	}
	return result, nil
}

// saveTo writes the record unless the file already holds it.
func (r *record) saveTo(path string) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if stored, err := os.ReadFile(path); err == nil && bytes.Equal(stored, encoded) {
		return nil
	}
	return textfile.WritePrivate(path, encoded)
}

// checkSuccession checks that r may replace previous, which is nil for a router's first bundle.
func (r *record) checkSuccession(previous *record) error {
	if previous == nil {
		return nil
	}
	if _, err := topology.VerifyView(r.View, previous.view.Authorities); err != nil {
		return fmt.Errorf("topology is %w: it is another network's, or the authority's key has been retired since its backup", err)
	}
	if r.view.Version < previous.view.Version {
		return fmt.Errorf("rollback refused: bundle has topology version %d, and version %d is installed; install the newest bundle, or if this is the newest, %w",
			r.view.Version, previous.view.Version, errStaleAuthority)
	}
	// The lineage alone detects every rollback. The other checks name the harm, and cover a previous
	// view that has no lineage.
	for _, check := range []func(*record) error{r.checkSecrets, r.checkDirectory, r.checkRevocations, r.checkKeyHistory, r.checkLineage} {
		if err := check(previous); err != nil {
			return fmt.Errorf("rollback refused: %w: %w", err, errStaleAuthority)
		}
	}
	return nil
}

func (r *record) checkLineage(previous *record) error {
	switch next, old := r.view, previous.view; {
	case next.Self.ID != old.Self.ID || next.Self.Group != old.Self.Group || next.Self.Level != old.Self.Level:
		return fmt.Errorf("bundle is for %s ID %d in group %d, but this router is %s ID %d in group %d",
			next.Self.Level, next.Self.ID, next.Self.Group, old.Self.Level, old.Self.ID, old.Self.Group)
	case next.Version == old.Version && !bytes.Equal(r.View, previous.View):
		return fmt.Errorf("bundle differs from the installed one, but both have topology version %d", old.Version)
	case len(old.Lineage) > 0 && len(next.Lineage) > 0 && old.Version < next.Lineage[0].Version:
		return fmt.Errorf("topology version %d lists no version as old as the installed version %d; if this router was absent for that long, delete %s and %s, "+
			"and install its newest bundle by hand; otherwise", next.Version, old.Version, InstalledFile, AcceptedFile)
	case len(old.Lineage) > 0 && !next.Lineage.Includes(old.Lineage.GetNewest()):
		return fmt.Errorf("topology version %d lacks the changes of the installed version %d", next.Version, old.Version)
	}
	return nil
}

func (r *record) checkKeyHistory(previous *record) error {
	return r.view.KeyHistory.CheckIncludes(&previous.view.KeyHistory)
}

// isOlderGeneration compares generation numbers, which wrap around, as RFC 1982 does.
func isOlderGeneration(generation, other uint8) bool { return generation-other > math.MaxInt8 }

func (r *record) checkSecrets(previous *record) error {
	if len(r.Secrets) == 0 || len(previous.Secrets) == 0 {
		return nil
	}
	for _, secret := range r.Secrets {
		if slices.ContainsFunc(previous.Secrets, func(old secretDigest) bool {
			return old.Generation == secret.Generation && !bytes.Equal(old.Digest, secret.Digest)
		}) {
			return fmt.Errorf("bundle redefines key generation %d", secret.Generation)
		}
	}
	switch oldest, newest := r.Secrets[0].Generation, previous.Secrets[len(previous.Secrets)-1].Generation; {
	case isOlderGeneration(r.view.KeyGeneration, previous.view.KeyGeneration):
		return fmt.Errorf("bundle returns from key generation %d to %d", previous.view.KeyGeneration, r.view.KeyGeneration)
	case isOlderGeneration(oldest, previous.Secrets[0].Generation):
		return fmt.Errorf("bundle restores the retired key generation %d", oldest)
	case isOlderGeneration(r.Secrets[len(r.Secrets)-1].Generation, newest):
		return fmt.Errorf("bundle lacks key generation %d", newest)
	}
	return nil
}

func (r *record) checkDirectory(previous *record) error {
	next, old := r.directory, previous.directory
	if r.view.Self.Level != topology.Portal || old == nil {
		return nil
	}
	err := checkGroupKeys(topology.Relay, listRegionKeys(next), listRegionKeys(old))
	for _, home := range next.ListHomes() {
		if oldHome, isKnown := old.GetHome(home.ID); isKnown {
			err = cmp.Or(err, checkGroupKeys(topology.Spine, home.Spines, oldHome.Spines), checkGroupKeys(topology.Lighthouse, home.Lighthouses, oldHome.Lighthouses))
		}
	}
	if err != nil {
		return err
	}
	if next.Version < old.Version {
		return fmt.Errorf("bundle returns from directory version %d to %d", old.Version, next.Version)
	}
	return nil
}

func listRegionKeys(directory *topology.Directory) (keys []topology.GroupKey) {
	for _, region := range directory.Regions {
		keys = append(keys, topology.GroupKey{ID: region.ID, Generation: region.KeyGeneration})
	}
	return keys
}

func checkGroupKeys(level topology.Level, keys, oldKeys []topology.GroupKey) error {
	for _, key := range keys {
		for _, old := range oldKeys {
			if key.ID == old.ID && key != old && !isOlderGeneration(old.Generation, key.Generation) {
				return fmt.Errorf("directory replaces key generation %d of %s group %d with another key of generation %d", old.Generation, level, key.ID, key.Generation)
			}
		}
	}
	return nil
}

func (r *record) checkRevocations(previous *record) error {
	if slices.IndexFunc(r.view.Authorities, func(key ed25519.PublicKey) bool { return key.Equal(previous.view.Authorities[0]) }) > 0 {
		return errors.New("bundle trusts a retired authority key again")
	}
	isRevoked := make(map[[32]byte]bool, len(r.view.RevokedMembers))
	for _, hash := range r.view.RevokedMembers {
		isRevoked[hash] = true
	}
	omitted := slices.DeleteFunc(slices.Clone(previous.view.RevokedMembers), func(hash [32]byte) bool { return isRevoked[hash] })
	if previous.view.Revocations.OmittedCount+uint64(len(omitted)) > r.view.Revocations.OmittedCount {
		return errors.New("bundle admits a revoked member again")
	}
	return nil
}
