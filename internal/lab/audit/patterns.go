package audit

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// keyPrefixSize bytes of a key identify it, so that a truncated copy is found too. A chance match
	// among 10 million keys in a terabyte has a probability of about 1e-10.
	keyPrefixSize = 12
	// maxPatternSize splits long text, so that one fragment of a description is enough to find it.
	maxPatternSize = 48
)

// subject is the thing that a pattern reveals.
type subject struct {
	category Category
	name     string
	// owner is the group that may hold a secret of category ForeignKeys.
	owner groupID
	// ownerRouter is the portal that may hold one of category UnlistedPortals.
	ownerRouter topology.RouterID
}

type groupID struct {
	level topology.Level
	id    topology.GroupID
}

// patterns holds every byte string that the audit searches for. The forms of identities come first.
type patterns struct {
	patternIndex
	identities []identity.ID
	// subjects describes the patterns after those of identities.
	subjects []subject
	// windowOwners holds, for each pattern after the identities' prefixes, the number of the prefix of the
	// form that it is a window of.
	windowOwners []uint32
	// addresses holds the IPv4 addresses of all phones, and departed those that no portal may hold either.
	addresses, departed *addressSet
	routers             *routerAddresses
	// These counts include IPv6 addresses. attachedCount counts those that a portal may be expected to hold.
	phoneAddressCount, attachedCount, departedCount, routerAddressCount int
	// omissions lists what cannot be searched for.
	omissions []string
}

// newPatterns indexes the secrets of the phones, the routers of network the keys of targets, and tokens.
func newPatterns(secrets *Secrets, network *topologyfile.Network, targets []*target, tokens map[wire.Token]bool) *patterns {
	p := &patterns{identities: secrets.Identities}
	p.addIdentities()
	p.addIdentityWindows()
	for _, name := range secrets.DisplayNames {
		p.addText(DisplayNames, name, name)
	}
	for _, description := range secrets.Descriptions {
		p.addText(Descriptions, description, description)
	}
	p.addAddresses(secrets, p.addNetwork(network))
	p.addGroupSecrets(targets)
	p.addPushSecrets(secrets.PushTokens, network)
	p.addTokens(network, tokens)
	p.addUnlistedPortals(network)
	p.buildTables()
	return p
}

func (p *patterns) addSubject(subject subject, pattern []byte) {
	p.addPattern(pattern)
	p.subjects = append(p.subjects, subject)
}

func (p *patterns) hasSubject(category Category) bool {
	return slices.ContainsFunc(p.subjects, func(subject subject) bool { return subject.category == category })
}

func (p *patterns) addText(category Category, name, text string) {
	if len(text) < anchorSize {
		p.omissions = append(p.omissions, fmt.Sprintf("%s: %q is shorter than %d bytes and would match by chance", category, text, anchorSize))
		return
	}
	for start := 0; start < len(text); start += maxPatternSize {
		end := min(start+maxPatternSize, len(text))
		p.addSubject(subject{category: category, name: name}, []byte(text[max(end-maxPatternSize, 0):end]))
	}
}

func (p *patterns) addTokens(network *topologyfile.Network, tokens map[wire.Token]bool) {
	portalNames := make(map[topology.RouterID]string)
	for _, node := range network.Nodes {
		if node.Level == topology.Portal {
			portalNames[node.ID] = node.Name
		}
	}
	for token := range tokens {
		if name, isPortal := portalNames[token.GetPortal()]; isPortal {
			p.addSubject(subject{category: Portals, name: name}, token[:])
		}
	}
}

// addAddresses indexes IPv6 addresses as patterns, and IPv4 addresses as a set with decoys.
func (p *patterns) addAddresses(secrets *Secrets, routerLevels map[netip.Addr][]topology.Level) {
	p.addresses, p.departed = new(addressSet), new(addressSet)
	now, omitted := time.Now(), make(map[netip.Addr]bool)
	for _, address := range secrets.Addresses {
		absence := secrets.getAbsence(address, now)
		address = address.Unmap().WithZone("")
		if routerLevels[address] != nil {
			if !omitted[address] {
				p.omissions = append(p.omissions, fmt.Sprintf("%s: %s is also a router's address", PhoneAddresses, address))
			}
			omitted[address] = true
			continue
		}
		p.phoneAddressCount++
		p.addPhoneAddress(PhoneAddresses, p.addresses, address)
		if absence < recentDeparture {
			p.attachedCount++
		} else if absence >= AddressRetention {
			p.departedCount++
			p.addPhoneAddress(DepartedAddresses, p.departed, address)
		}
	}
}

func (p *patterns) addPhoneAddress(category Category, set *addressSet, address netip.Addr) {
	if address.Is4() {
		set.addAddress(address.As4())
	} else {
		p.addIPv6(subject{category: category, name: address.String()}, address, address.String())
	}
}

func (p *patterns) addIPv6(subject subject, address netip.Addr, text string) {
	swapped := address.AsSlice()
	slices.Reverse(swapped[:8]) // A netip.Addr holds two integers in the machine's byte order.
	slices.Reverse(swapped[8:])
	p.addSubject(subject, address.AsSlice())
	p.addSubject(subject, swapped)
	p.addText(subject.category, subject.name, text)
}

// addGroupSecrets adds every key that a member of a group may have derived from its bundle.
func (p *patterns) addGroupSecrets(targets []*target) {
	added := make(map[[keyPrefixSize]byte]subject)
	for _, target := range targets {
		for _, key := range target.keys {
			subject := subject{category: ForeignKeys, name: target.GroupName, owner: target.getGroupID()}
			if prefix := [keyPrefixSize]byte(key[:]); added[prefix] != subject {
				added[prefix] = subject
				p.addSubject(subject, prefix[:])
			}
		}
	}
}
