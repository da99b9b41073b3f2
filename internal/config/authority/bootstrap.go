package authority

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// IssueBootstrap signs a bootstrap file for the last publication, and returns the names of its portals. The file lists the portals
// of portalNames, and some random ones in each of regionNames. Without either it draws them in the regions of the default file.
func (a *Authority) IssueBootstrap(portalNames, regionNames []string) (contents []byte, listedNames []string, _ error) {
	network := a.getPublishedNetwork()
	if network.SignedDirectory == nil {
		return nil, nil, errors.New("the authority holds no directory; run `mist authority publish` first")
	}
	cache, err := topology.ParseDirectoryCache(network.SignedDirectory, network.Authorities)
	if err == nil {
		cache, err = cache.WithKey(network.DirectoryKey)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("published directory: %w", err)
	}
	if len(portalNames) == 0 && len(regionNames) == 0 {
		for _, region := range cache.Directory.NewBootstrap(cache.SelectBootstrapPortals()).Regions {
			regionNames = append(regionNames, region.Name)
		}
	}
	portals, err := drawPortals(cache.Directory, regionNames)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range portalNames {
		node := network.FindNode(name)
		if node == nil || !hasPortal(cache.Directory.Regions, node.ID) {
			return nil, nil, fmt.Errorf("%q is not a listed portal of topology version %d; publish a new portal first", name, network.Version)
		}
		portals = append(portals, node.ID)
	}
	for index := range network.Nodes {
		if slices.Contains(portals, network.Nodes[index].ID) {
			listedNames = append(listedNames, network.Nodes[index].Name)
		}
	}
	bootstrap := cache.Directory.NewBootstrap(portals)
	bootstrap.OldestVersion, bootstrap.OldestRegionalVersion = network.OldestDirectoryVersion, network.OldestRegionalVersion
	bootstrap.Recovery = a.state.Recovery
	contents, err = a.getSigner().SignBootstrap(bootstrap)
	return contents, listedNames, err
}

// ListOmittedRegions returns the regions in which a bootstrap file can leave a restricted phone no portal. portalNames is the result of IssueBootstrap.
func (a *Authority) ListOmittedRegions(portalNames []string) (regionNames []string) {
	network := a.getPublishedNetwork()
	directory := network.GetDirectory()
	if directory.Revocations.GetOldestPortalVersion() <= 1 { // The file ends the portals of no earlier directory.
		return nil
	}
	for _, region := range directory.Regions {
		if !slices.ContainsFunc(portalNames, func(name string) bool { return network.FindNode(name).Group == region.ID }) {
			regionNames = append(regionNames, region.Name)
		}
	}
	return regionNames
}

func drawPortals(directory *topology.Directory, regionNames []string) (portals []topology.RouterID, _ error) {
	for _, name := range regionNames {
		index := slices.IndexFunc(directory.Regions, func(region topology.Region) bool { return region.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("%q is not a region of the published directory", name)
		}
		candidates := directory.Regions[index].Portals
		for _, candidateIndex := range rand.Perm(len(candidates))[:min(len(candidates), topology.BootstrapPortalsPerRegion)] {
			portals = append(portals, candidates[candidateIndex].ID)
		}
	}
	return portals, nil
}

func hasPortal(regions []topology.Region, id topology.RouterID) bool {
	return slices.ContainsFunc(regions, func(region topology.Region) bool {
		return slices.ContainsFunc(region.Portals, func(portal topology.PortalEntry) bool { return portal.ID == id })
	})
}
