package router

import (
	"context"
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// installedRevocations is the list that a lighthouse enforces. The control goroutine owns it.
type installedRevocations struct {
	list    revocation.List
	version uint64
}

// loadRevocations enforces the stored list from the first frame. installRevocations reports a failure.
func (r *Router) loadRevocations(core *lighthouse.Lighthouse, view *topology.View) {
	if stored := r.documents[topology.KindRevocations].Document; stored != nil {
		if list, err := revocation.Open(stored, view.Revocations.Key); err == nil {
			r.revocations = installedRevocations{list, stored.Version}
			core.SetRevocations(list, stored.Version)
		}
	}
}

func (r *Router) installRevocations(ctx context.Context, verified *document.Document) error {
	core, isLighthouse := r.core.(*lighthouse.Lighthouse)
	if !isLighthouse || verified.Version == r.revocations.version {
		return nil
	}
	list, err := revocation.Open(verified, r.configuration.Load().View.Revocations.Key)
	if err != nil {
		return err
	}
	// The authority's clock may be one day ahead.
	if count := list.CountMissing(r.revocations.list, revocation.GetDay(time.Now().AddDate(0, 0, 1))); count > 0 {
		return fmt.Errorf("revocation list %d admits %d revoked members again: pass this router's %s to `mist authority publish-revocations --merge`",
			verified.Version, count, document.GetFileName(verified.Kind))
	}
	if !r.loop.Call(ctx, func() { core.SetRevocations(list, verified.Version) }) {
		return errStopped
	}
	r.revocations = installedRevocations{list, verified.Version}
	r.logger.Info("revocation list installed", "list_version", verified.Version, "entry_count", list.Len())
	return nil
}

func (r *Router) checkRevocationVersion() error {
	if expected := r.configuration.Load().View.Revocations.ListVersion; r.revocations.version < expected {
		return fmt.Errorf("revocation list has version %d, expected at least %d; submit the newest %s",
			r.revocations.version, expected, document.GetFileName(topology.KindRevocations))
	}
	return nil
}
