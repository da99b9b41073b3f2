package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// heldDocument is the newest verified document of one kind, if any. The control goroutine owns it.
type heldDocument struct {
	*document.Document
	isStored, isInstalled bool
}

// distributionMailbox implements distribution.Driver. It passes the event loop's requests to the control goroutine.
type distributionMailbox struct {
	// downloads holds the latest download that the control goroutine has not taken.
	downloads [topology.DocumentKindCount]atomic.Pointer[document.Document]
	signal    chan struct{}
}

func (m *distributionMailbox) StoreDocument(downloaded *document.Document) {
	m.downloads[downloaded.Kind].Store(downloaded)
	m.RequestStage()
}

func (m *distributionMailbox) RequestStage() {
	select {
	case m.signal <- struct{}{}:
	default:
	}
}

func (r *Router) getDocumentPath(kind topology.DocumentKind) string {
	return filepath.Join(r.configuration.Load().Config.BundleDirectory, document.GetFileName(kind))
}

// loadDocuments ignores a file that does not verify, because the neighbors have a copy.
func (r *Router) loadDocuments(view *topology.View) {
	for kind := range topology.DocumentKindCount {
		var stored *document.Document
		encoded, err := os.ReadFile(r.getDocumentPath(kind))
		if err == nil {
			stored, err = document.Parse(encoded, view)
		}
		if err == nil && stored.Kind == kind {
			r.documents[kind] = heldDocument{Document: stored, isStored: true}
		} else if !errors.Is(err, fs.ErrNotExist) {
			r.logger.Warn("a stored update is unusable, and will be downloaded again", logging.KeyCause, document.GetFileName(kind))
		}
	}
}

// Submit installs an update file and passes it on to the other routers. One that this router refuses goes no further.
func (r *Router) Submit(ctx context.Context, encoded []byte) error {
	for deadline := time.Now().Add(timing.SubmissionLinkTimeout); ; {
		if err := r.submitDocument(ctx, encoded); !errors.Is(err, errRouterIsNew) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-time.After(timing.EndpointCheckRetryInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

var errRouterIsNew = errors.New("the router is new and has not yet received an update from the network, which may therefore refuse its links; " +
	"submit the update to a router that ran before this one was added")

// mayBeUnknown reports whether the routers that lack a topology update may not know this one. They would then refuse its links, and so never
// get that update. A working link proves nothing, because routers that are added together have links among themselves.
func (r *Router) mayBeUnknown() bool {
	return r.configuration.Load().View.IsAdded && r.documents[topology.KindTopology].Document == nil
}

func (r *Router) submitDocument(ctx context.Context, encoded []byte) error {
	return r.runOnControl(ctx, func(ctx context.Context) error {
		submitted, err := document.Parse(encoded, r.configuration.Load().View)
		if err != nil {
			return err
		}
		held := &r.documents[submitted.Kind]
		switch {
		case !submitted.IsWhole():
			return errors.New("update has only one region's part; submit the file that the authority wrote")
		case submitted.Version <= held.GetVersion() && !bytes.Equal(submitted.SignedManifest, held.SignedManifest):
			return fmt.Errorf("rollback refused: update has %s version %d, and the router has another of version %d; submit the newest update, "+
				"or if this is the newest, run `mist authority recover` and publish again", submitted.Kind, submitted.Version, held.Version)
		case submitted.Kind == topology.KindTopology && r.mayBeUnknown():
			return errRouterIsNew
		}
		if err := r.installDocument(ctx, submitted); err != nil {
			return err
		}
		*held = heldDocument{Document: submitted, isInstalled: true}
		defer r.advanceDistribution(ctx)
		return r.processDocument(ctx, held)
	})
}

// advanceDistribution does whatever the documents and the rollout still need, so it also retries every failure.
func (r *Router) advanceDistribution(ctx context.Context) {
	var err error
	versions := map[string]uint64{}
	for kind := range topology.DocumentKindCount {
		held := &r.documents[kind]
		if downloaded := r.mailbox.downloads[kind].Swap(nil); downloaded.GetVersion() > held.GetVersion() {
			*held = heldDocument{Document: downloaded}
		}
		if held.Document != nil {
			err, versions[kind.String()] = errors.Join(err, r.processDocument(ctx, held)), held.Version
		}
	}
	err = errors.Join(err, r.applySafeStage(ctx), r.eraseRetiredKeys(ctx), r.checkRevocationVersion())
	next := *r.configuration.Load()
	if err != nil && ctx.Err() == nil && (next.updateErr == nil || next.updateErr.Error() != err.Error()) {
		r.logger.Error("update failed; the working configuration stays", logging.KeyCause, err.Error())
	}
	if !maps.Equal(versions, next.documentVersions) {
		runtime.GC() // It overwrites what verification and decryption have left in freed memory.
	}
	next.documentVersions, next.updateErr = versions, err
	r.configuration.Store(&next)
}

// processDocument forwards an authentic document even if this router's disk or clock fails, so that the others
// get it. Installing comes first: it closes the links of revoked routers, and erases the key with which the stored
// copy would yield the group's secrets.
func (r *Router) processDocument(ctx context.Context, held *heldDocument) (err error) {
	if !held.isInstalled && (held.Kind != topology.KindTopology || held.Version > r.configuration.Load().View.Version) {
		err = r.installDocument(ctx, held.Document)
		held.isInstalled = err == nil
	}
	if err == nil && !held.isStored {
		err = textfile.WritePrivate(r.getDocumentPath(held.Kind), held.Encode())
		held.isStored = err == nil
	}
	if held.Kind == topology.KindRevocations && !held.isInstalled {
		return err // The previous list stays on offer, because a lighthouse without it would accept this one.
	}
	offered := held.Document
	r.loop.Call(ctx, func() { r.distributor.SetDocument(offered) })
	return err
}

// installDocument puts a verified document into effect. It may be repeated.
func (r *Router) installDocument(ctx context.Context, verified *document.Document) error {
	if verified.Kind == topology.KindRevocations {
		return r.installRevocations(ctx, verified)
	}
	next := *r.configuration.Load()
	installed, err := next.InstallUpdate(verified, time.Now())
	if err != nil || installed == next.Bundle {
		return err
	}
	next.Bundle = installed
	return r.applyConfiguration(ctx, &next, "update installed")
}

func (r *Router) applySafeStage(ctx context.Context) (err error) {
	next := *r.configuration.Load()
	var stage topology.Stage
	if next.Stage == topology.StageComplete || !r.loop.Call(ctx, func() { stage = r.distributor.GetSafeStage() }) || stage <= next.Stage {
		return nil
	}
	next.Bundle, err = next.ApplyStage(stage)
	if err != nil {
		return err
	}
	return r.applyConfiguration(ctx, &next, map[topology.Stage]string{topology.StageActive: "update activated", topology.StageComplete: "update completed"}[next.Stage])
}

// eraseRetiredKeys erases the keys that an earlier version has replaced, without waiting for the rollout of the installed one.
func (r *Router) eraseRetiredKeys(ctx context.Context) error {
	next := *r.configuration.Load()
	var generation uint8
	var isKnown bool
	if next.Stage == topology.StageComplete || !r.loop.Call(ctx, func() { generation, isKnown = r.distributor.GetOldestNeededGeneration() }) || !isKnown {
		return nil
	}
	reduced, err := next.RemoveOutgoingSecrets(generation)
	if err != nil || reduced == next.Bundle {
		return err
	}
	next.Bundle = reduced
	return r.applyConfiguration(ctx, &next, "keys of an earlier update erased")
}
