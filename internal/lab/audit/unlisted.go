package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// addUnlistedPortals adds what only the portal itself may hold: its key, its secret path and the host of its URL.
func (p *patterns) addUnlistedPortals(network *topologyfile.Network) {
	for _, link := range network.PortalLinks {
		for _, portal := range link.Portals {
			owner := subject{category: UnlistedPortals, name: portal.Host, ownerRouter: portal.ID}
			p.addSubject(owner, portal.PublicKey[keyPrefixSize:][:keyPrefixSize])
			p.addSubject(owner, []byte(topology.DeriveSecretPath(portal.PublicKey)))
			p.addSubject(owner, []byte("wss://"+portal.Host))
		}
	}
}

// readDirectory returns the directory of the audit's phones. With UsesUnlistedPortals, its only portals are those of one random set.
func (o *Options) readDirectory() (*topology.Directory, error) {
	directory, _, err := o.Cluster.ReadDirectory()
	if err != nil || !o.UsesUnlistedPortals {
		return directory, err
	}
	links := o.Cluster.ListPortalLinks()
	if len(links) == 0 {
		return nil, errors.New("the cluster has no unlisted portal")
	}
	unlisted := links[rand.IntN(len(links))].GetRegion()
	directory.Regions = slices.DeleteFunc(directory.Regions, func(region topology.Region) bool { return region.ID != unlisted.ID })
	directory.Regions[0].Portals = unlisted.Portals
	return directory, nil
}

// checkUnlistedPortals runs those checks of checkOwnPhones that examine portals.
func (a *auditor) checkUnlistedPortals(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target) error {
	if err := a.checkCalls(ctx, options, issuer, targets, lighthouses); err != nil {
		return err
	}
	if err := a.checkArrivals(ctx, options, issuer, targets); err != nil {
		return err
	}
	a.result.addCheck("those calls at unlisted portals, where the phones that the audit names after UDP use WebSockets too")
	a.result.Omissions = append(a.result.Omissions, "call records, homes and calls at listed portals: the audit's phones used unlisted ones")
	return a.checkSilence(ctx, options, issuer, targets, lighthouses)
}
