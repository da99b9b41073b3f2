package registry

import (
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// HandleTombstoneFrame returns false unless frame, from a spine, holds tombstones.
func (r *Replica) HandleTombstoneFrame(frame *node.Frame) bool {
	return r.group.tombstones.HandleFrame(frame)
}

// findDisplacement returns the highest version of id that is known to have replaced device, or zero. It exceeds the
// leader's stored version only after a loss of data.
func (g *group) findDisplacement(id *identity.ID, device uint64) uint64 {
	return g.tombstones.FindDisplacement((*[32]byte)(id), device)
}

// HasLostDisplacement reports whether binding was replaced before a loss of data. It is then from an old disk, or was
// restored before its tombstone arrived. The lease and the fence govern a displacement above the version floor.
func (r *Replica) HasLostDisplacement(id *identity.ID, binding *Binding) bool {
	version := r.group.findDisplacement(id, binding.Device)
	return binding.Version < version && version < r.GetVersionFloor(id)
}

// findRefusalOrDisplacement is Request.findRefusal, but also refuses a device whose displacement the table has lost.
func (r *registrar) findRefusalOrDisplacement(request *Request, binding *Binding) Outcome {
	if !request.Takeover && max(binding.Version, request.HeldVersion) < r.group.findDisplacement(&request.Identity, request.Device) {
		return Superseded
	}
	return request.findRefusal(binding)
}
