package client

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// removeFormerNetwork deletes what the profile holds of another network than that of its bootstrap file. That network may have been
// seized, so the phone must contact none of its portals. The directory goes last, so that the next owner repeats an interrupted removal.
func (o *profileOwner) removeFormerNetwork() error {
	bootstrap, networkKeys, err := o.profile.readNetworkKeys()
	if errors.Is(err, ErrNoBootstrap) {
		return nil
	} else if err != nil {
		return err
	}
	if err := o.profile.removeForeignLinks(bootstrap, networkKeys); err != nil {
		return err
	}
	encoded, _ := o.profile.storage.Read(directoryFileName) // The phone uses no directory that it cannot read, and downloads it again.
	if !topology.IsForeignCache(encoded, bootstrap, networkKeys) {
		return nil
	}
	state, err := o.loadState()
	if err != nil {
		return err
	}
	state.Suspension, state.Ends, state.Block, state.Operator, state.AcknowledgedVersion = nil, nil, savedBlock{}, savedOperator{}, 0
	if err := o.writeState(state); err != nil {
		return err
	}
	return o.profile.storage.Remove(directoryFileName)
}

// readNetworkKeys returns the bootstrap file, and the current and retired authority keys that it shows.
func (p *Profile) readNetworkKeys() (*topology.Bootstrap, []ed25519.PublicKey, error) {
	contents, err := p.readBootstrap()
	if err != nil {
		return nil, nil, err
	}
	var bootstrap *topology.Bootstrap
	signed, err := textfile.DecodePEM(contents, topology.BootstrapBlockType)
	if err == nil {
		bootstrap, err = topology.ParseBootstrap(signed)
	}
	if err != nil {
		return nil, nil, addLocation(p.storage, bootstrapFileName, err)
	}
	return bootstrap, slices.Concat(bootstrap.Authorities, topology.ListSigners(signed)), nil
}

// removeForeignLinks keeps the links whose signer is among networkKeys, or among the keys that the stored directory adds to them.
func (p *Profile) removeForeignLinks(bootstrap *topology.Bootstrap, networkKeys []ed25519.PublicKey) error {
	record, _ := p.readPortalLinks() // The phone reports a record that it cannot read, and runs without links.
	links := parsePortalLinks(record)
	isForeign := func(link *portallink.Link) bool { return link.CheckSigner(networkKeys) != nil }
	if !slices.ContainsFunc(links, isForeign) {
		return nil
	}
	encoded, err := p.storage.Read(directoryFileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if cache, _, err := topology.ParseProfileCache(encoded, bootstrap); err == nil {
		networkKeys = slices.Concat(networkKeys, cache.Directory.Authorities, cache.ListSigners())
	}
	if !slices.ContainsFunc(links, isForeign) {
		return nil
	}
	return p.changeNetworkRecords(func() error {
		record, err := p.readPortalLinks()
		if err != nil {
			return err
		}
		return p.writePortalLinks(slices.DeleteFunc(parsePortalLinks(record), isForeign))
	})
}
