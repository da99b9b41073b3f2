package topology

import (
	"cmp"
	"maps"
	"slices"
)

// Revocations tells a phone which parts of earlier directories and bootstrap files it must no longer use. A routine replacement of keys
// is no revocation. See journal/older-directories.md.
type Revocations struct {
	// OldestVersion is that of the last revocation that concerns all members, or their keys of the core. It is zero in a document of release 8bd45e4d or earlier,
	// which says nothing about revocations.
	OldestVersion uint64 `cbor:"1,keyasint,omitempty"`
	// Homes holds the later revocations that concern only one home, by ascending home.
	Homes []HomeRevocation `cbor:"2,keyasint,omitempty" json:",omitempty"`
	// Portals holds revoked portals. It has every listed one that was revoked after the version of GetOldestPortalVersion.
	Portals []PortalKeyDigest `cbor:"3,keyasint,omitempty" json:",omitempty"`
	// OldestPortalVersion is zero, or the result of GetOldestPortalVersion if that is below OldestVersion.
	OldestPortalVersion uint64 `cbor:"4,keyasint,omitempty" json:",omitempty"`
	// OldestRegionalVersion is zero, or the result of GetOldestRegionalVersion if that is below OldestVersion.
	OldestRegionalVersion uint64 `cbor:"5,keyasint,omitempty" json:",omitempty"`
}

// GetOldestRegionalVersion returns that of the oldest directory after which OldestVersion has risen only for global spines and lighthouses.
func (r Revocations) GetOldestRegionalVersion() uint64 {
	return min(cmp.Or(r.OldestRegionalVersion, r.OldestVersion), r.OldestVersion)
}

// SetOldestRegionalVersion must follow a change of OldestVersion that concerns only global spines and lighthouses.
func (r *Revocations) SetOldestRegionalVersion(version uint64) {
	r.OldestRegionalVersion = 0
	if version < r.OldestVersion {
		r.OldestRegionalVersion = version
	}
}

// GetOldestPortalVersion returns that of the oldest directory whose revoked portals are all in Portals.
func (r Revocations) GetOldestPortalVersion() uint64 {
	return min(cmp.Or(r.OldestPortalVersion, r.OldestVersion), r.OldestVersion)
}

// SetOldestPortalVersion must follow a change of OldestVersion that does not concern the portals.
func (r *Revocations) SetOldestPortalVersion(version uint64) {
	r.OldestPortalVersion = 0
	if version < r.OldestVersion {
		r.OldestPortalVersion = version
	}
}

// HomeRevocation is the version of the first directory without any revoked key of Home.
type HomeRevocation struct {
	_       struct{} `cbor:",toarray"`
	Home    Home
	Version uint64
}

// Recovery describes the last restoration of the authority from a backup. It is zero if there has been none.
type Recovery struct {
	// Sequence is the Unix time of the recovery, or more if that is needed to exceed the previous Sequence. A counter would be restored too.
	Sequence int64 `cbor:"1,keyasint,omitempty"`
	// Version is the newest that a router had. Later publications were lost, and the authority uses their versions again.
	Version uint64 `cbor:"2,keyasint,omitempty"`
}

// ApplyRecovery changes a file that was signed before recovery, for a publication which was lost. Its revocations still end every
// directory from before the recovery, but none that the authority signs afterward.
func (b *Bootstrap) ApplyRecovery(recovery Recovery) {
	nextVersion := recovery.Version + 1
	if b.Recovery.Sequence >= recovery.Sequence || b.Version <= nextVersion {
		return
	}
	b.Version, b.Revocations.OldestVersion = nextVersion, min(b.Revocations.OldestVersion, nextVersion)
	for index := range b.Revocations.Homes {
		b.Revocations.Homes[index].Version = min(b.Revocations.Homes[index].Version, nextVersion)
	}
}

// GetOldestVersion returns that of the oldest directory which no revocation has ended for a member of home.
func (r Revocations) GetOldestVersion(home Home) uint64 {
	if home.IsRegional() {
		return max(r.GetOldestRegionalVersion(), r.getHomeVersion(home))
	}
	return max(r.OldestVersion, r.getHomeVersion(home))
}

func (r Revocations) getHomeVersion(home Home) uint64 {
	if index := slices.IndexFunc(r.Homes, func(revocation HomeRevocation) bool { return revocation.Home == home }); index >= 0 {
		return r.Homes[index].Version
	}
	return 0
}

// Merge returns the revocations of r and other.
func (r Revocations) Merge(other Revocations) Revocations {
	merged, versions := Revocations{OldestVersion: max(r.OldestVersion, other.OldestVersion)}, map[Home]uint64{}
	merged.SetOldestPortalVersion(max(r.GetOldestPortalVersion(), other.GetOldestPortalVersion()))
	merged.SetOldestRegionalVersion(max(r.GetOldestRegionalVersion(), other.GetOldestRegionalVersion()))
	for _, revocation := range slices.Concat(r.Homes, other.Homes) {
		versions[revocation.Home] = max(versions[revocation.Home], revocation.Version)
	}
	for _, home := range slices.Sorted(maps.Keys(versions)) {
		merged.Homes = append(merged.Homes, HomeRevocation{Home: home, Version: versions[home]})
	}
	for _, digest := range slices.Concat(r.Portals, other.Portals) {
		if !slices.Contains(merged.Portals, digest) {
			merged.Portals = append(merged.Portals, digest)
		}
	}
	return merged
}

// ListRevocations returns d.Revocations with the unlisted portals.
func (d *Directory) ListRevocations() Revocations {
	return d.Revocations.Merge(Revocations{Portals: d.RevokedPortals})
}

// ApplyRevocations removes the revoked portals, the regional homes whose keys in this version are revoked, and the keys of the core if any is.
// It changes no slice of d in place.
func (d *Directory) ApplyRevocations(revocations Revocations) {
	if d.Version < revocations.OldestVersion {
		d.Spines, d.Lighthouses = nil, nil
	}
	d.RevokedPortals, d.Regions = revocations.Merge(Revocations{Portals: d.RevokedPortals}).Portals, revocations.FilterPortals(d.Regions)
	d.Homes = slices.DeleteFunc(slices.Clone(d.Homes), func(home HomeDirectory) bool { return revocations.getHomeVersion(home.ID) > d.Version })
}

// FilterPortals returns regions without the revoked portals.
func (r Revocations) FilterPortals(regions []Region) []Region {
	if len(r.Portals) == 0 {
		return regions
	}
	regions = slices.Clone(regions)
	for index := range regions {
		regions[index].Portals = slices.DeleteFunc(slices.Clone(regions[index].Portals), func(portal PortalEntry) bool {
			return slices.Contains(r.Portals, HashPortalKey(portal.PublicKey))
		})
	}
	return regions
}
