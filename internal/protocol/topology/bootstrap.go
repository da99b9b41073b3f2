package topology

import (
	"cmp"
	"slices"
)

// A bootstrap file lists two portals in each of a few regions: enough to survive outages, and small
// enough to paste. Anybody who has the file can block them.
const (
	bootstrapRegionCount = 4
	// BootstrapPortalsPerRegion is the number of portals that a bootstrap file lists in a region, unless the operator names them.
	BootstrapPortalsPerRegion = 2
)

// SelectBootstrapPortals returns the portals of the default bootstrap file. Its regions are spread evenly over the directory. It
// also has each region with a home, whose new members may reach no other, and those whose portals have changed last. In each it lists
// the first portal, which is already running, and the one that has changed last, which may replace blocked ones.
func (c *DirectoryCache) SelectBootstrapPortals() (portals []RouterID) {
	d, latest := c.Directory, map[GroupID]RouterID{}
	isSelected, regionCount := map[GroupID]bool{}, min(len(d.Regions), bootstrapRegionCount)
	for _, record := range c.listChangedPortals() {
		if latest[record.Region] == 0 {
			latest[record.Region] = record.ID
			isSelected[record.Region] = len(latest) <= bootstrapRegionCount
		}
	}
	for index := range regionCount {
		isSelected[d.Regions[index*len(d.Regions)/regionCount].ID] = true
	}
	for _, region := range d.Regions {
		if _, hasHome := d.GetHome(Home(region.ID)); !hasHome && !isSelected[region.ID] || len(region.Portals) == 0 {
			continue
		}
		first, second := region.Portals[0].ID, latest[region.ID]
		if second == 0 || second == first {
			second = region.Portals[len(region.Portals)-1].ID
		}
		portals = append(portals, first, second)
	}
	return slices.Compact(portals)
}

// NewBootstrap returns a bootstrap file with portals. It also names each region with a home, which an invitation may offer.
func (d *Directory) NewBootstrap(portals []RouterID) *Bootstrap {
	bootstrap := &Bootstrap{Version: d.Version, Authorities: d.Authorities, Revocations: d.ListRevocations()}
	for _, region := range d.Regions {
		region.Portals = slices.DeleteFunc(slices.Clone(region.Portals), func(portal PortalEntry) bool { return !slices.Contains(portals, portal.ID) })
		if _, hasHome := d.GetHome(Home(region.ID)); hasHome || len(region.Portals) > 0 {
			bootstrap.Regions = append(bootstrap.Regions, region)
		}
	}
	return bootstrap
}

// GetOldestVersion returns that of the oldest directory which a member of home accepts, unless a revocation has ended it.
func (b *Bootstrap) GetOldestVersion(home Home) uint64 {
	if home.IsRegional() && b.OldestRegionalVersion != 0 {
		return b.OldestRegionalVersion
	}
	return cmp.Or(b.OldestVersion, b.Version)
}

// MergeBootstrap returns the directory with the portals of bootstrap and others, except for those that a later version has changed or removed.
// A holder that can read no portal keeps those too. The result has the Authorities of bootstrap if that is newer.
func (c *DirectoryCache) MergeBootstrap(bootstrap *Bootstrap, others ...*Bootstrap) *Directory {
	directory := *c.Directory
	directory.Regions = slices.Clone(directory.Regions)
	if bootstrap.Version > directory.Version {
		directory.Authorities = bootstrap.Authorities
	}
	files := slices.Concat(others, []*Bootstrap{bootstrap})
	slices.SortStableFunc(files, func(a, b *Bootstrap) int { return cmp.Compare(a.Version, b.Version) })
	for _, file := range files {
		c.addPortals(&directory, file)
	}
	return &directory
}

// MergeRegions returns the regions of the file, with the portals of others.
func (b *Bootstrap) MergeRegions(others ...*Bootstrap) []Region {
	return (&DirectoryCache{Directory: &Directory{Regions: b.Regions}}).MergeBootstrap(b, others...).Regions
}

func (c *DirectoryCache) addPortals(directory *Directory, bootstrap *Bootstrap) {
	for _, listed := range bootstrap.Regions {
		for _, portal := range listed.Portals {
			if bootstrap.Version <= directory.Version && c.HasCleartext() && !c.isUnchangedSince(portal.ID, bootstrap.Version) {
				continue
			}
			index := slices.IndexFunc(directory.Regions, func(region Region) bool { return region.ID == listed.ID })
			if index < 0 {
				index, directory.Regions = len(directory.Regions), append(directory.Regions, Region{ID: listed.ID, Name: listed.Name, KeyGeneration: listed.KeyGeneration})
			}
			directory.Regions[index].setPortal(portal)
		}
	}
}

func (c *DirectoryCache) isUnchangedSince(portal RouterID, version uint64) bool {
	return c.signed != nil && slices.ContainsFunc(c.signed.records, func(record directoryRecord) bool { return record.ID == portal && record.Version <= version })
}

// setPortal adds or replaces portal, in a copy of r.Portals.
func (r *Region) setPortal(portal PortalEntry) {
	r.Portals = slices.Clone(r.Portals)
	if index := slices.IndexFunc(r.Portals, func(other PortalEntry) bool { return other.ID == portal.ID }); index >= 0 {
		r.Portals[index] = portal
	} else {
		r.Portals = append(r.Portals, portal)
	}
}
