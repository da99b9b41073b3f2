package simnet

import (
	"slices"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// StartValidation makes the portal r act as if its table were half full.
func (r *Router) StartValidation() {
	r.network.Logf(r, "start a validation")
	r.execute(func() {
		r.process.portal.StartValidation()
		r.process.wake()
	})
}

// AddRedirects gives the relay r count redirects of no phone, as if a sibling had sent them.
func (r *Router) AddRedirects(count int) {
	r.network.Logf(r, "add %d redirects", count)
	sibling := &r.view.Neighbors[slices.IndexFunc(r.view.Neighbors, func(neighbor topology.Router) bool { return neighbor.Level == topology.Relay })]
	r.execute(func() {
		for index := range uint64(count) {
			redirect := wire.NewRedirect(wire.NewToken(1, 1, index+1), &wire.Refusal{})
			notice := wire.Control{Kind: wire.ControlRedirects, Redirects: redirect[:]}
			r.process.core.HandleFrame(r.readClock(), node.Frame{From: sibling, Class: wire.ClassControl, Payload: notice.Append(nil)})
		}
	})
}
