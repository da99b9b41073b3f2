package topology

// GetLocation returns the region in which the router runs, or zero for the core.
func (r *Router) GetLocation() GroupID {
	if r.Level <= Relay {
		return r.Group
	}
	return r.Home.GetRegion()
}

// LinkKind classifies a link by the locations of its ends.
type LinkKind uint8

// The kinds of link: within a region, between a region and the core, and within the core.
const (
	LinkRegional LinkKind = iota
	LinkUplink
	LinkCore
	LinkKindCount
)

func (k LinkKind) String() string { return [...]string{"regional", "uplink", "core"}[k] }

// GetLinkKind returns the kind of the router's link to neighbor.
func (r *Router) GetLinkKind(neighbor *Router) LinkKind {
	switch {
	case r.IsInCore() != neighbor.IsInCore():
		return LinkUplink
	case r.IsInCore():
		return LinkCore
	default:
		return LinkRegional
	}
}
