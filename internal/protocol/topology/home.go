package topology

import (
	"fmt"
	"slices"
)

// Home identifies the spine and lighthouse groups that serve an identity: GlobalHome, or the GroupID of the
// region that runs them.
type Home uint16

// GlobalHome is the core, which is the default home.
const GlobalHome Home = 0

// MinTransitGroups is the number of global lighthouse groups that a network with a regional home needs, because
// the transit group of a call is that of neither party.
const MinTransitGroups = 2

// GlobalHomeName is the name of GlobalHome. No region with a home has it.
const GlobalHomeName = "global"

// IsRegional reports whether the home is a region's.
func (h Home) IsRegional() bool { return h != GlobalHome }

// GetRegion returns the region of a regional home, or zero.
func (h Home) GetRegion() GroupID { return GroupID(h) }

// HomeDirectory is what phones know about one home. Its fields have the meanings of those of Directory.
type HomeDirectory struct {
	ID Home `cbor:"1,keyasint,omitempty"`
	// Name is that of the region, or GlobalHomeName.
	Name           string         `cbor:"2,keyasint,omitempty"`
	Spines         []GroupKey     `cbor:"5,keyasint,omitempty"`
	Lighthouses    []GroupKey     `cbor:"6,keyasint,omitempty"`
	Slots          SlotMap        `cbor:"7,keyasint,omitempty"`
	TURNServers    []TURNServer   `cbor:"8,keyasint,omitempty"`
	TURNGeneration uint8          `cbor:"9,keyasint,omitempty"`
	Push           *PushDirectory `cbor:"20,keyasint,omitempty"`
}

// GetHome returns the global home or a regional one. The result shares its slices with the directory.
func (d *Directory) GetHome(id Home) (*HomeDirectory, bool) {
	if id == GlobalHome {
		return &HomeDirectory{GlobalHome, GlobalHomeName, d.Spines, d.Lighthouses, d.Slots, d.TURNServers, d.TURNGeneration, d.Push}, true
	}
	for index := range d.Homes {
		if d.Homes[index].ID == id {
			return &d.Homes[index], true
		}
	}
	return nil, false
}

// ListHomes returns the global home, and then the regional ones.
func (d *Directory) ListHomes() []HomeDirectory {
	global, _ := d.GetHome(GlobalHome)
	return append([]HomeDirectory{*global}, d.Homes...)
}

func (d *Directory) validateHomes() error {
	homes := d.ListHomes()
	for index := range homes {
		if slices.ContainsFunc(homes[:index], func(other HomeDirectory) bool { return other.ID == homes[index].ID }) {
			return fmt.Errorf("directory lists home %d twice", homes[index].ID)
		}
		if err := homes[index].validate(); err != nil {
			return err
		}
	}
	if len(d.Homes) > 0 && len(d.Lighthouses) < MinTransitGroups {
		return fmt.Errorf("directory has a regional home and %d global lighthouse groups, expected at least %d", len(d.Lighthouses), MinTransitGroups)
	}
	return nil
}

// validate accepts a regional home whose spines are all revoked, because its members then use those of the core.
func (h *HomeDirectory) validate() error {
	if len(h.Slots) != SlotCount || h.ID == GlobalHome && len(h.Spines) == 0 {
		return fmt.Errorf("directory lacks the spine groups or the slot map of home %d", h.ID)
	}
	for _, id := range slices.Compact(slices.Clone(h.Slots)) {
		if !slices.ContainsFunc(h.Lighthouses, func(key GroupKey) bool { return key.ID == id }) {
			return fmt.Errorf("directory has no key for lighthouse group %d", id)
		}
	}
	if slices.ContainsFunc(h.TURNServers, func(server TURNServer) bool { return len(server.URLs) == 0 }) {
		return fmt.Errorf("directory has a TURN server without a URL in home %d", h.ID)
	}
	return nil
}

// IsInCore reports whether the router is a spine or a lighthouse of the global home.
func (r *Router) IsInCore() bool { return r.Level >= Spine && r.Home == GlobalHome }

// Trusts reports whether the router may count neighbor in a quorum or for its readiness. The core counts no regional
// spine or lighthouse, so that a region that is cut off or seized can neither stall nor outvote it.
func (r *Router) Trusts(neighbor *Router) bool { return !r.IsInCore() || neighbor.Home == GlobalHome }
