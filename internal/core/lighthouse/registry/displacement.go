package registry

// MaxDisplacements bounds the result of TakeDisplacements.
const MaxDisplacements = 4096

// Displacement is the end of a tenure by a takeover or a revocation. It names no identity.
type Displacement struct {
	// Route leads to the displaced phone.
	Route Route
	// Version and Tenure are those of the takeover.
	Version, Tenure uint64
	IsRevocation    bool
}

// TakeDisplacements removes and returns those of the entries that this member has applied since the previous call.
func (r *Replica) TakeDisplacements() (displacements []Displacement) {
	displacements, r.displacements = r.displacements, nil
	return displacements
}
