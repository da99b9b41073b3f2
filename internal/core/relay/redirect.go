package relay

import (
	"time"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxRedirectCount bounds each generation of a redirectTable at 32 MiB.
const maxRedirectCount = 1 << 19

// redirectTable holds the tokens of the attachments that have replaced one which a binding names, by their common delivery ID. A phone
// redirects only one of its two tokens, so a relay that lacks an entry still reaches it through the other. See journal/redirects.md.
type redirectTable struct {
	// An entry lasts for one to two timing.RedirectLifetime, and has no time of its own.
	current, previous erasable.Map[uint64, wire.Redirect]
	rotationTime      clock.Time
}

// addRedirect reports false if the table is full, or has a redirect of that delivery ID that it must keep.
func (t *redirectTable) addRedirect(redirect wire.Redirect) bool {
	delivery := redirect.GetSuccessor().GetDelivery()
	existing, isKnown := t.findRedirect(delivery)
	if isKnown && !redirect.MayReplace(&existing) || !isKnown && t.countRedirects() >= maxRedirectCount {
		return false
	}
	t.current.Set(delivery, redirect)
	t.previous.Delete(delivery)
	return true
}

func (t *redirectTable) findRedirect(delivery uint64) (redirect wire.Redirect, isFound bool) {
	if redirect, isFound = t.current.Lookup(delivery); !isFound {
		redirect, isFound = t.previous.Lookup(delivery)
	}
	return redirect, isFound
}

func (t *redirectTable) containsRedirect(redirect wire.Redirect) bool {
	existing, isFound := t.findRedirect(redirect.GetSuccessor().GetDelivery())
	return isFound && existing == redirect
}

func (t *redirectTable) countRedirects() int { return t.current.Len() + t.previous.Len() }

// advance returns when it must run again.
func (t *redirectTable) advance(now clock.Time) clock.Time {
	if now >= t.rotationTime {
		t.previous.Clear()
		t.current, t.previous = t.previous, t.current
		t.rotationTime = now.Add(timing.RedirectLifetime - time.Duration(now)%timing.RedirectLifetime)
	}
	return t.rotationTime
}

// recordRedirect adds the redirect that down grants, if any. It reports false if the phone must not get that reply.
func (r *Relay) recordRedirect(frame *node.Frame, down *wire.Down, successor wire.Token) bool {
	var reply wire.Refusal
	if !down.Flags.Has(wire.FlagRefusal) || !reply.Parse(down.Payload) || reply.Reason != wire.ReasonRedirected {
		return true
	}
	if _, isKnown := r.redirects.findRedirect(successor.GetDelivery()); !isKnown && reply == wire.NewRedirectGrant(reply.Tag, wire.NoRedirectSerial) {
		return true
	}
	redirect := wire.NewRedirect(successor, &reply)
	isNew := !r.redirects.containsRedirect(redirect)
	isAdded := r.redirects.addRedirect(redirect)
	if isAdded && isNew {
		r.shareRedirect(frame.Deadline, redirect)
	}
	return isAdded
}

// listTargets returns the tokens through which a frame may reach the phone of namedTokens. The first likelyCount are its successors and the
// named tokens that have none. The others have been replaced, or their portals have restarted, to which a phone may have returned.
func (r *Relay) listTargets(namedTokens []byte) (targets []wire.Token, likelyCount int) {
	likely, unlikely := r.buffers.likelyTokens[:0], r.buffers.unlikelyTokens[:0]
	for ; len(namedTokens) > 0; namedTokens = namedTokens[wire.TokenSize:] {
		token := wire.Token(namedTokens)
		if redirect, isFound := r.redirects.findRedirect(token.GetDelivery()); isFound {
			if redirect.GetSuccessor().GetPortal() != token.GetPortal() {
				unlikely = append(unlikely, token)
			}
			token = *redirect.GetSuccessor()
		}
		if portal := r.Network.GetPeer(token.GetPortal()); portal.Connected && !token.MatchesBoot(portal.Boot) {
			unlikely = append(unlikely, token)
		} else {
			likely = append(likely, token)
		}
	}
	return append(likely, unlikely...), len(likely)
}
