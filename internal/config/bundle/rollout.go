package bundle

import (
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxOutgoingSecrets bounds the generations that updates accumulate if each arrives before the last is complete.
const maxOutgoingSecrets = 8

// InstallUpdate is Reload for this router's bundle in a topology update. The result keeps the keys and the
// directory of b in use, so it does not matter which versions the network has skipped or not yet completed.
// It is b itself if that is the same bundle.
func (b *Bundle) InstallUpdate(update *document.Document, now time.Time) (*Bundle, error) {
	next, err := b.openUpdate(update, now)
	if err == nil && next != b {
		err = next.saveAsInstalled()
		if err != nil {
			next.EraseSecrets()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("update of topology version %d: %w", update.Version, err)
	}
	return next, nil
}

func (b *Bundle) openUpdate(update *document.Document, now time.Time) (*Bundle, error) {
	contents, sealedSecrets, err := b.openParcel(update)
	if err != nil {
		return nil, err
	}
	// The secrets of a version that is not newer no longer open, so all else is checked first.
	public, err := newRecord(contents)
	if err != nil {
		return nil, err
	}
	if err := public.checkSuccession(b.record); err != nil || public.view.Version == b.View.Version {
		return b, err
	}
	if b.View.Self.Level != topology.Portal {
		contents.DeliveryKey = b.contents.DeliveryKey
		err = contents.openSecrets(sealedSecrets, public.view.Version)
	}
	var next *Bundle
	if err == nil {
		contents.CarryOver(b.contents, Selection{b.KeyGeneration, b.DirectoryVersion, b.Directory}, public.getSelection())
		next, err = b.loader.newBundle(contents)
	}
	if err == nil {
		err = next.takeOverFrom(b, now)
	}
	if err != nil {
		contents.eraseSecrets()
	}
	return next, err
}

// continueRollout keeps what working still uses of an earlier version in b, which was installed by hand. The
// authority takes that rollout for complete, although its update may never have been submitted.
func (b *Bundle) continueRollout(working *Bundle) {
	if working.Stage != topology.StageInstalled || b.View.Version <= working.View.Version {
		return
	}
	earlier := Contents{Secrets: working.contents.ListSecrets()}
	for _, secret := range b.contents.OutgoingSecrets {
		if _, err := earlier.FindSecret(secret.Generation); err != nil {
			earlier.Secrets = append(earlier.Secrets, secret)
		}
	}
	defer earlier.eraseSecrets()
	clear(b.contents.OutgoingSecrets)
	b.contents.Previous = nil
	b.contents.CarryOver(&earlier, *working.contents.Previous, b.record.getSelection())
	b.setContents(b.contents)
}

// getSelection returns what a router uses from topology.StageActive on, without the directory's contents.
func (r *record) getSelection() Selection {
	selection := Selection{KeyGeneration: r.view.KeyGeneration}
	if r.directory != nil {
		selection.DirectoryVersion = r.directory.Version
	}
	return selection
}

// CarryOver adds to c, the contents of a new version that selects target, what it replaces of earlier and of inUse.
func (c *Contents) CarryOver(earlier *Contents, inUse, target Selection) {
	outgoing := slices.DeleteFunc(earlier.ListSecrets(), func(secret handle.Secret) bool {
		_, err := c.FindSecret(secret.Generation)
		return err == nil
	})
	for len(outgoing) > maxOutgoingSecrets {
		index := slices.IndexFunc(outgoing, func(secret handle.Secret) bool { return secret.Generation != inUse.KeyGeneration })
		outgoing = slices.Delete(outgoing, index, index+1)
	}
	c.OutgoingSecrets = outgoing
	if target.KeyGeneration != inUse.KeyGeneration || target.DirectoryVersion != 0 && target.DirectoryVersion != inUse.DirectoryVersion {
		c.Previous = &inUse
	}
}

// CloneAtStage returns a copy of c without what stage, which is after topology.StageInstalled, no longer uses.
func (c *Contents) CloneAtStage(stage topology.Stage) *Contents {
	clone := *c
	clone.Secrets, clone.OutgoingSecrets, clone.Previous = slices.Clone(c.Secrets), nil, nil
	if stage < topology.StageComplete {
		clone.OutgoingSecrets = slices.Clone(c.OutgoingSecrets)
	}
	return &clone
}

// GetStage returns the stage of a router that holds c.
func (c *Contents) GetStage() topology.Stage {
	switch {
	case c.Previous != nil:
		return topology.StageInstalled
	case len(c.OutgoingSecrets) > 0:
		return topology.StageActive
	}
	return topology.StageComplete
}

// ApplyStage returns b in a stage after its own. On an error the router keeps b, and otherwise stops using it.
func (b *Bundle) ApplyStage(stage topology.Stage) (*Bundle, error) {
	return b.replaceContents(b.contents.CloneAtStage(stage))
}

// RemoveOutgoingSecrets is like [Bundle.ApplyStage], but removes only the outgoing secrets before generation that are not in use.
// It returns b itself if there is none.
func (b *Bundle) RemoveOutgoingSecrets(generation uint8) (*Bundle, error) {
	isRemoved := func(secret handle.Secret) bool {
		return secret.Generation != b.KeyGeneration && isOlderGeneration(secret.Generation, generation)
	}
	if !slices.ContainsFunc(b.contents.OutgoingSecrets, isRemoved) {
		return b, nil
	}
	clone := *b.contents
	clone.Secrets, clone.OutgoingSecrets = slices.Clone(clone.Secrets), slices.DeleteFunc(slices.Clone(clone.OutgoingSecrets), isRemoved)
	return b.replaceContents(&clone)
}

func (b *Bundle) replaceContents(contents *Contents) (*Bundle, error) {
	next := *b
	next.setContents(contents)
	if err := next.saveContents(); err != nil {
		next.EraseSecrets()
		return nil, fmt.Errorf("stage %s of topology version %d: %w", next.Stage, b.View.Version, err)
	}
	return &next, nil
}

// setContents also sets the fields that depend on the stage.
func (b *Bundle) setContents(contents *Contents) {
	b.contents, b.Stage, b.KeyGeneration = contents, contents.GetStage(), b.View.KeyGeneration
	if b.record.directory != nil {
		b.Directory, b.DirectoryVersion = contents.Directory, b.record.directory.Version
	}
	if previous := contents.Previous; previous != nil {
		b.KeyGeneration, b.Directory, b.DirectoryVersion = previous.KeyGeneration, previous.Directory, previous.DirectoryVersion
	}
}
