package audit

import (
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// rowRadius is the distance from an identity within which bytes may be a field of its row.
	rowRadius = 512
	// Four bytes match a router's address by chance, in at most one row of 256 if three of them are
	// constant. They are a field of the rows if they lie at the same offset from minFieldCount identities,
	// and from one in fieldShareDivisor of all.
	minFieldCount, fieldShareDivisor = 4, 50
)

// routerCategories holds the category of the names and addresses of each level that some level must not know.
var routerCategories = map[topology.Level]Category{topology.Portal: Portals, topology.Relay: Regions, topology.Lighthouse: Lighthouses}

// routerAddresses holds the IPv4 addresses of routers.
type routerAddresses struct {
	addressSet
	subjects map[uint32]subject
}

func (r *routerAddresses) hasCategory(category Category) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.subjects)), func(router subject) bool { return router.category == category })
}

func listAddresses(node *topologyfile.Node) (addresses []netip.Addr) {
	for _, endpoint := range node.Spec.UDP {
		addresses = append(addresses, endpoint.Addr().Unmap())
	}
	if address := node.Spec.GetWebSocketIP(); node.Spec.IsUnlisted() && address.IsValid() {
		addresses = append(addresses, address)
	}
	if endpoint, err := netip.ParseAddrPort(node.Address); err == nil {
		addresses = append(addresses, endpoint.Addr().Unmap())
	}
	return addresses
}

// addNetwork adds the names, keys and addresses of the routers and groups. It returns the levels that use
// each IP address.
func (p *patterns) addNetwork(network *topologyfile.Network) map[netip.Addr][]topology.Level {
	for _, group := range network.Groups {
		if category, isRestricted := routerCategories[group.Level]; isRestricted {
			p.addText(category, group.Name, group.Name)
		}
	}
	levels := map[netip.Addr][]topology.Level{netip.IPv6Loopback(): topology.Levels[:], netip.MustParseAddr("127.0.0.1"): topology.Levels[:]}
	for _, node := range network.Nodes {
		for _, address := range listAddresses(&node) {
			if !slices.Contains(levels[address], node.Level) {
				levels[address] = append(levels[address], node.Level)
			}
		}
	}
	p.routers = &routerAddresses{subjects: make(map[uint32]subject)}
	sharedCount := 0
	for _, node := range network.Nodes {
		category, isRestricted := routerCategories[node.Level]
		if !isRestricted {
			continue
		}
		router := subject{category: category, name: node.Spec.Group}
		if node.Level == topology.Portal {
			router.name = node.Name
			p.addSubject(router, node.StaticKey[:keyPrefixSize])
		}
		p.addText(category, router.name, node.Name)
		for _, address := range listAddresses(&node) {
			if len(levels[address]) > 1 {
				sharedCount++
			} else {
				p.addRouterAddress(router, address)
			}
		}
	}
	if sharedCount > 0 {
		p.omissions = append(p.omissions, fmt.Sprintf("router addresses: %d are also used by another level", sharedCount))
	}
	return levels
}

func (p *patterns) addRouterAddress(router subject, address netip.Addr) {
	p.routerAddressCount++
	if !address.Is4() {
		p.addIPv6(router, address, "["+address.String()+"]")
		return
	}
	p.routers.addAddress(address.As4())
	p.routers.subjects[binary.BigEndian.Uint32(address.AsSlice())] = router
}

// occurrence is the index of an identity, or an IPv4 address, at an offset of the current chunk.
type occurrence struct {
	offset int
	number uint32
}

// findRouterAddresses records the routers' addresses in data, and returns those of four bytes, which may
// be chance.
func (e *examination) findRouterAddresses(data []byte, at origin) (candidates []occurrence) {
	e.patterns.routers.findAddresses(data, func(form addressForm, address uint32, offset int) {
		router, isRouter := e.patterns.routers.subjects[address]
		switch {
		case !isRouter:
		case form < formMapped:
			if !isPermitted(router.category, e.Level, e.source) {
				candidates = append(candidates, occurrence{offset, address})
			}
		// Routers have consecutive addresses, so the text of one, cut short, is that of another.
		case form != formText || isDelimited(data[offset:]):
			e.hasRouterAddress = true
			e.matches[e.source][router.category].add(value{name: router.name}, func() string {
				return e.describe(fmt.Sprintf("the address %s of %q as %s", convertToAddr(address), router.name, form), at.resolve(offset))
			})
		}
	})
	return candidates
}

// isDelimited reports whether punctuation or white space follows the dotted address that starts text.
func isDelimited(text []byte) bool {
	end := slices.IndexFunc(text, func(character byte) bool { return character != '.' && character-'0' > 9 })
	return end >= 0 && strings.IndexByte(":/,;\"')]} \t\r\n", text[end]) >= 0
}

// recordRowFields pairs identities, which are in the order of their ends, with the nearby addresses.
func (e *examination) recordRowFields(identities, addresses []occurrence) {
	for _, address := range addresses {
		first, _ := slices.BinarySearchFunc(identities, address.offset-rowRadius, func(o occurrence, offset int) int { return o.offset - offset })
		for _, member := range identities[first:] {
			distance := address.offset - member.offset
			if distance < -rowRadius {
				break
			}
			field := rowField{e.source, e.patterns.routers.subjects[address.number].category, distance}
			if e.rowFields == nil {
				e.rowFields = make(map[rowField]matchSet)
			}
			rows := e.rowFields[field]
			rows.add(value{number: member.number}, func() string {
				return e.describe(fmt.Sprintf("the address %s in 4 bytes", convertToAddr(address.number)), origin{offset: address.offset})
			})
			e.rowFields[field] = rows
		}
	}
}

// rowField is a distance from identities at which a source has addresses of one category of routers.
type rowField struct {
	source   Source
	category Category
	distance int
}

func (e *examination) concludeRowFields() {
	for field, rows := range e.rowFields {
		if count := len(rows.values); count >= max(minFieldCount, len(e.matches[field.source][Identities].values)/fieldShareDivisor) {
			e.matches[field.source][field.category].add(value{name: "a field of the rows"}, func() string {
				return fmt.Sprintf("%s; %d identities have such an address at offset %+d", rows.example, count, field.distance)
			})
		}
	}
}
