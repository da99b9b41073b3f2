package probe

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// FileName is the usual name of encoded Credentials.
const FileName = "probe.json"

const formatVersion = 1

// Credentials are a probe's memberships. Beyond what any member knows, they hold only the names of groups.
type Credentials struct {
	Version     int                 `json:"version"`
	Authorities []ed25519.PublicKey `json:"authorities"`
	// The directory names only regions.
	SpineNames      map[topology.GroupID]string `json:"spine_groups"`
	LighthouseNames map[topology.GroupID]string `json:"lighthouse_groups"`
	// Profiles holds the records of each identity.
	Profiles map[client.Address]map[string][]byte `json:"profiles"`
}

// Certifier issues a membership certificate.
type Certifier func(identity.Address) (identity.Certificate, error)

// CreateCredentials generates identities in every lighthouse group of network: enough that the calls which
// cover all groups can run at once.
func CreateCredentials(network *topologyfile.Network, bootstrap []byte, certify Certifier) (*Credentials, error) {
	credentials := &Credentials{
		Version: formatVersion, Authorities: network.Authorities, Profiles: map[client.Address]map[string][]byte{},
		SpineNames: getGroupNames(network, topology.Spine), LighthouseNames: getGroupNames(network, topology.Lighthouse),
	}
	directory := network.GetDirectory()
	for _, home := range directory.ListHomes() {
		if err := credentials.addProfiles(credentials.listGroups(directory, &home), &home, bootstrap, certify); err != nil {
			return nil, err
		}
	}
	return credentials, nil
}

func (c *Credentials) addProfiles(groups groupTable, home *topology.HomeDirectory, bootstrap []byte, certify Certifier) error {
	lighthouseCount := len(groups[kindLighthouse])
	countPerGroup := 2 * ((groups.getLargestCount() + lighthouseCount - 1) / lighthouseCount)
	for counts, expectedCount := map[topology.GroupID]int{}, len(c.Profiles)+countPerGroup*lighthouseCount; len(c.Profiles) < expectedCount; {
		storage := newMemoryStorage(nil)
		profile, err := client.CreateProfileWith(client.ProfileOptions{Storage: storage})
		if err != nil {
			return err
		}
		address := identity.Address{ID: getAddress(profile).ID, Home: home.ID}
		if group := home.Slots[address.ID.GetSlot()]; counts[group] < countPerGroup {
			if err := completeProfile(profile, address, bootstrap, certify); err != nil {
				return err
			}
			counts[group]++
			c.Profiles[profile.GetAddress()] = storage.records
		}
	}
	return nil
}

func getGroupNames(network *topologyfile.Network, level topology.Level) map[topology.GroupID]string {
	names := map[topology.GroupID]string{}
	for _, group := range network.Groups {
		if group.Level == level {
			names[group.Key.ID] = group.Name
		}
	}
	return names
}

func getAddress(profile *client.Profile) identity.Address {
	address, _ := identity.ParseAddress(profile.GetAddress().String()) // The text form always parses.
	return address
}

func completeProfile(profile *client.Profile, address identity.Address, bootstrap []byte, certify Certifier) error {
	certificate, err := certify(address)
	if err != nil {
		return err
	}
	if err := profile.InstallBootstrap(bootstrap); err != nil {
		return err
	}
	if err := profile.InstallMembership(membership.EncodeCertificate(&certificate)); err != nil {
		return err
	}
	// The first start fixes the device ID, so that no later run of the probe is a takeover. It sends nothing.
	phone, err := client.Start(profile, client.Options{})
	if err != nil {
		return err
	}
	return phone.Close()
}

func parseCredentials(encoded []byte) (*Credentials, error) {
	credentials := new(Credentials)
	switch err := json.Unmarshal(encoded, credentials); {
	case credentials.Version > formatVersion:
		return nil, fmt.Errorf("format version %d is newer than this program's, %d", credentials.Version, formatVersion)
	case err != nil || credentials.Version != formatVersion || len(credentials.Profiles) == 0:
		return nil, errors.New("file is corrupt, or not from `mist authority issue-probe`")
	}
	return credentials, nil
}
