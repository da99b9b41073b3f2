package lighthouse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The fixture has one member, so four callers stand for two that each use all members of their group.
func TestFewCallersCannotExhaustACallee(t *testing.T) {
	knownissue.ExpectFailure(t, "the callee's quota is exhausted", func(t *testing.T) {
		f := newFixture(t)
		caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
		var flooders []*testPhone
		for index := range 4 {
			flooders = append(flooders, f.register(f.newPhone(byte(3+index)), full))
		}
		for _, flooder := range flooders {
			for range admission.SenderLimits[node.ClassInvite] {
				f.submit(flooder, node.ClassInvite, f.newInvite(callee))
			}
		}
		f.network.TakeSent()
		f.submit(caller, node.ClassInvite, f.newInvite(callee))
		sent := f.network.TakeOne(t)
		var down wire.Down
		require.True(t, down.Parse(sent.Payload, topology.Spine))
		require.Equal(t, callee.spineHandle[:], down.Route, "the callee's quota is exhausted")
		require.Equal(t, signaling.KindInvite, f.openDelivery(callee, sent).Kind)
	})
}

func TestOneCallerCannotEvictAHeldInvite(t *testing.T) {
	knownissue.ExpectFailure(t, "the first caller's invite is evicted", func(t *testing.T) {
		h := newHeldInvites()
		first := holdLargestInvite(h, 0, 1)
		for number := range admission.SenderLimits[node.ClassInvite] {
			holdLargestInvite(h, 1+number, 1)
		}
		require.NotNil(t, h.byAttempt.Get(first), "the first caller's invite is evicted")
	})
}
