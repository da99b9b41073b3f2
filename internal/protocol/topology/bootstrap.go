package topology

// A bootstrap file lists two portals in each of a few regions: enough to survive outages, and small
// enough to paste.
const bootstrapRegionCount = 4

// GetBootstrap returns the first and the last portal of regions spread evenly over the directory, and of each region with a home, whose
// new members may reach no other. A portal that the operator appends in place of blocked ones is therefore listed, beside one that is
// already running.
func (d *Directory) GetBootstrap() *Bootstrap {
	bootstrap := &Bootstrap{Version: d.Version, Authorities: d.Authorities}
	isSampled, regionCount := map[int]bool{}, min(len(d.Regions), bootstrapRegionCount)
	for index := range regionCount {
		isSampled[index*len(d.Regions)/regionCount] = true
	}
	for index, region := range d.Regions {
		if _, hasHome := d.GetHome(Home(region.ID)); !hasHome && !isSampled[index] {
			continue
		}
		if portalCount := len(region.Portals); portalCount > 2 {
			region.Portals = []PortalEntry{region.Portals[0], region.Portals[portalCount-1]}
		}
		bootstrap.Regions = append(bootstrap.Regions, region)
	}
	return bootstrap
}
