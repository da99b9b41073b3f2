package authority

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Stage is one step in the replacement of a key. Routers reload one by one, so each stage must be
// compatible with the one before, and must reach every router before the next is published.
type Stage string

// The stages, in order.
const (
	// StageAdd creates a key that everybody accepts and nobody uses yet.
	StageAdd Stage = "add"
	// StageActivate starts to use the newest key. The others are still accepted.
	StageActivate Stage = "activate"
	// StageRetire destroys every key but the active one.
	StageRetire Stage = "retire"
)

// maxLiveKeys bounds the keys that a router tries. It is far below the 256 key generations that a
// handle can name, so a generation number that wraps around is never still in use.
const maxLiveKeys = 8

// rotation is the keys of one kind that are accepted now, oldest first.
type rotation[K any] struct {
	Keys        []K
	ActiveIndex int
	// Unpublished reports a stage that no published version holds yet.
	Unpublished bool
	// IsExposed is set from replaceExposedKeys until a published version has another active key.
	IsExposed bool `json:",omitempty"`
}

func (r *rotation[K]) isValid() bool   { return r.ActiveIndex >= 0 && r.ActiveIndex < len(r.Keys) }
func (r *rotation[K]) getActiveKey() K { return r.Keys[r.ActiveIndex] }
func (r *rotation[K]) getNewestKey() K { return r.Keys[len(r.Keys)-1] }

// getNextStage returns the stage that continues a rotation, or StageAdd if none is in progress.
func (r *rotation[K]) getNextStage() Stage {
	switch {
	case len(r.Keys) == 1:
		return StageAdd
	case r.ActiveIndex < len(r.Keys)-1:
		return StageActivate
	default:
		return StageRetire
	}
}

// getLastStage returns the stage that was applied last.
func (r *rotation[K]) getLastStage() Stage {
	return map[Stage]Stage{StageActivate: StageAdd, StageRetire: StageActivate, StageAdd: StageRetire}[r.getNextStage()]
}

// applyStage allows StageAdd at any time, because a second seizure may interrupt a rotation.
func (r *rotation[K]) applyStage(stage Stage, generateKey func() K) error {
	switch {
	case stage == StageAdd && len(r.Keys) == maxLiveKeys:
		return fmt.Errorf("%d keys are already in use; activate and retire first", maxLiveKeys)
	case stage == StageAdd:
		r.Keys = append(r.Keys, generateKey())
	case stage != StageActivate && stage != StageRetire:
		return fmt.Errorf("stage %q is not add, activate or retire", stage)
	case stage != r.getNextStage():
		return fmt.Errorf("the next stage is %s, not %s", r.getNextStage(), stage)
	case r.Unpublished:
		return errors.New("no router has the previous stage; run `mist authority sign` or `publish`, and deliver the result first")
	case stage == StageActivate:
		r.ActiveIndex = len(r.Keys) - 1
	default:
		r.Keys, r.ActiveIndex = []K{r.getActiveKey()}, 0
	}
	r.Unpublished = true
	return nil
}

// removeLeastNeededKey makes room for the StageAdd of a revocation, which must not fail. It prefers a key that has sealed nothing,
// and among those an unpublished one, whose generation number can be used again.
func (r *rotation[K]) removeLeastNeededKey() {
	var index int
	switch pendingCount := len(r.Keys) - 1 - r.ActiveIndex; {
	case pendingCount > 0 && r.Unpublished:
		index = len(r.Keys) - 1
	case pendingCount > 1: // The newest key stays, because the next generation number follows its own.
		index = r.ActiveIndex + 1
	default:
		r.ActiveIndex--
	}
	r.Keys = slices.Delete(slices.Clone(r.Keys), index, index+1)
}

// RotateAuthorityKey applies one stage to the authority's own key. StageRetire invalidates every
// membership certificate that was issued before StageActivate.
func (a *Authority) RotateAuthorityKey(stage Stage) error {
	err := a.state.Keys.applyStage(stage, func() ed25519.PrivateKey {
		signer := a.getSigner().Endorse(pki.GenerateKey())
		a.state.History = signer.History
		return signer.PrivateKey
	})
	if err == nil && stage == StageRetire {
		a.state.LostKeys = nil
	}
	return err
}

// getGroupPath names a group among those of all levels, as in "relay/de".
func getGroupPath(level topology.Level, name string) string { return level.String() + "/" + name }

// ListGroups returns the path of every group of the published version.
func (a *Authority) ListGroups() []string {
	var paths []string
	for _, group := range a.getPublishedNetwork().Groups {
		if path := getGroupPath(group.Level, group.Name); a.state.Secrets[path] != nil {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// RotateGroupKeys applies one stage to the secret of the group with the given path. StageActivate
// makes the group's phones register again, and StageRetire invalidates the handles of those that have not.
func (a *Authority) RotateGroupKeys(path string, stage Stage, now time.Time) error {
	secrets := a.state.Secrets[path]
	if !slices.Contains(a.ListGroups(), path) {
		return fmt.Errorf("group %q is not in the signed topology, which has: %s", path, strings.Join(a.ListGroups(), ", "))
	}
	if err := secrets.applyStage(stage, func() handle.Secret {
		return generateSecret(secrets.getNewestKey().Generation+1, now, a.state.Network.HandleEpoch)
	}); err != nil {
		return fmt.Errorf("group %s: %w", path, err)
	}
	return nil
}

// replaceExposedKeys starts a rotation that the next publication finishes, unless Publication.IsStaged is set.
func (a *Authority) replaceExposedKeys(path string, now time.Time) error {
	a.state.HasExposedGroupKeys = true
	if secrets := a.state.Secrets[path]; secrets != nil && len(secrets.Keys) == maxLiveKeys {
		secrets.removeLeastNeededKey()
	}
	if err := a.RotateGroupKeys(path, StageAdd, now); err != nil {
		return err
	}
	a.state.Secrets[path].IsExposed = true
	return nil
}

// listOverratchetedGroups returns the groups whose newest secret lacks an epoch that is in use at now, because earlier
// publications had a clock that was ahead.
func (a *Authority) listOverratchetedGroups(now time.Time) []string {
	return slices.DeleteFunc(a.ListGroups(), func(path string) bool {
		return a.state.Secrets[path].getNewestKey().Epoch <= bundle.GetOldestEpoch(now, a.state.Network.HandleEpoch)
	})
}

// replaceOverratchetedKeys lets routers keep their own copy of such a secret while the phones move to a new one.
func (a *Authority) replaceOverratchetedKeys(now time.Time) error {
	for _, path := range a.listOverratchetedGroups(now) {
		if err := a.replaceExposedKeys(path, now); err != nil {
			return err
		}
	}
	return nil
}

// replaceSecrets gives a group one new secret, of a generation after all that it has had.
func (a *Authority) replaceSecrets(path string, now time.Time, epochLength time.Duration) {
	generation := uint8(1)
	if secrets := a.state.Secrets[path]; secrets != nil {
		generation += secrets.getNewestKey().Generation
	}
	a.state.Secrets[path] = &rotation[handle.Secret]{Keys: []handle.Secret{generateSecret(generation, now, epochLength)}}
}

// generateSecret starts the chain one epoch back, for members whose clocks are behind.
func generateSecret(generation uint8, now time.Time, epochLength time.Duration) handle.Secret {
	secret := handle.Secret{Generation: generation, Epoch: max(bundle.GetEpoch(now, epochLength), 1) - 1}
	random := crypt.NewRandom()
	random.Fill(secret.ExchangeSeed[:])
	random.Fill(secret.Chain[:])
	return secret
}
