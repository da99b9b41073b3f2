package simnet

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// HomeShape gives a region a home, with push gateways and a push service of its own. Each count defaults to 1.
type HomeShape struct {
	Region                        topology.GroupID
	LighthouseGroups, SpineGroups int
}

// addHomes appends the routers of config.Homes, so that all others keep their IDs and names.
func addHomes(spec *topologyfile.Spec, config *Config) {
	lastGroups := map[topology.Level]int{topology.Lighthouse: config.Shape.LighthouseGroups, topology.Spine: config.Shape.SpineGroups}
	for _, home := range config.Homes {
		region := fmt.Sprintf("%s-%d", topology.Relay, home.Region)
		addGroups := func(level topology.Level, groupCount, memberCount int) {
			for range cmp.Or(groupCount, 1) {
				lastGroups[level]++
				group := fmt.Sprintf("%s-%d", level, lastGroups[level])
				for index := range memberCount {
					address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1+len(spec.Routers)))
					spec.Routers = append(spec.Routers, topologyfile.RouterSpec{
						Name: fmt.Sprintf("%s-%d", group, index+1), Level: level, Group: group, Home: region, Address: address.String(),
					})
				}
			}
		}
		addGroups(topology.Lighthouse, home.LighthouseGroups, topology.LighthouseGroupSize)
		addGroups(topology.Spine, home.SpineGroups, config.Shape.SpinesPerGroup)
		gateways := pushSpec
		gateways.Gateways = slices.Clone(gateways.Gateways)
		for index := range gateways.Gateways {
			address := &gateways.Gateways[index].Address
			*address = netip.AddrPortFrom(address.Addr(), address.Port()+pushGatewayCount*uint16(home.Region))
		}
		spec.SetHome(region, topologyfile.HomeSpec{Push: &gateways})
	}
}

func getPushSeed(home topology.Home) crypt.Key { return crypt.Key{byte(home >> 8), byte(home)} }

func getPushKeys(home topology.Home) *push.Keys {
	if !home.IsRegional() {
		return pushKeys
	}
	return push.DeriveKeys(getPushSeed(home))
}

// GetPushGateways returns the gateways of home.
func (n *Network) GetPushGateways(home topology.Home) *[pushGatewayCount]PushGateway {
	if !home.IsRegional() {
		return &n.PushGateways
	}
	if n.regionalPushGateways[home] == nil {
		if n.regionalPushGateways == nil {
			n.regionalPushGateways = map[topology.Home]*[pushGatewayCount]PushGateway{}
		}
		n.regionalPushGateways[home] = new([pushGatewayCount]PushGateway)
	}
	return n.regionalPushGateways[home]
}

// getGroupHome returns the home of a lighthouse group, or the global one if there is no such group.
func (n *Network) getGroupHome(group topology.GroupID) topology.Home {
	if members := n.GetGroup(topology.Lighthouse, group); len(members) > 0 {
		return members[0].Home
	}
	return topology.GlobalHome
}

// AddRegionalPhone is AddPhone for a member of the home of region, who starts there. Successive ones belong to successive groups.
func (n *Network) AddRegionalPhone(name string, region topology.GroupID) *Phone {
	groups := slices.Compact(slices.Sorted(slices.Values(n.deployment.GetHome(topology.Home(region)).Slots)))
	return n.AddPhoneInGroup(name, groups[len(n.Identities)%len(groups)])
}

// GetLocation returns the region in which the router runs, or zero for the core.
func (m *Machine) GetLocation() topology.GroupID {
	switch m.Level {
	case PhoneLevel:
		return m.Location
	case topology.Portal, topology.Relay:
		return m.Group
	default:
		return m.Home.GetRegion()
	}
}

// ListRoutersIn returns the routers of all levels that run in region, or in the core for zero.
func (n *Network) ListRoutersIn(region topology.GroupID) []*Router {
	return slices.DeleteFunc(slices.Clone(n.Routers), func(router *Router) bool { return router.GetLocation() != region })
}

// SetUplinkDelay adds delay in each direction between region and all other routers.
func (n *Network) SetUplinkDelay(region topology.GroupID, delay time.Duration) {
	inside := n.ListRoutersIn(region)
	outside := slices.DeleteFunc(slices.Clone(n.Routers), func(router *Router) bool { return slices.Contains(inside, router) })
	n.Degrade(inside, outside, PathConditions{Delay: delay})
	n.Degrade(outside, inside, PathConditions{Delay: delay})
}

// CrossesBorderOf selects the messages between a machine in region and one elsewhere.
func CrossesBorderOf(region topology.GroupID) Filter {
	return func(m *Message) bool { return (m.From.GetLocation() == region) != (m.To.GetLocation() == region) }
}

// Cut stops all traffic across the border of a region until Repair: that of routers, that of phones by their Location, and pushes.
type Cut struct {
	network *Network
	region  topology.GroupID
	links   *Partition
}

// CutRegion cuts region off.
func (n *Network) CutRegion(region topology.GroupID) *Cut {
	inside := ToNodes(n.ListRoutersIn(region)...)
	outside := slices.DeleteFunc(ToNodes(n.Routers...), func(router Node) bool { return slices.Contains(inside, router) })
	cut := &Cut{n, region, n.Separate(inside, outside)}
	n.cuts = append(n.cuts, cut)
	cut.record(history.ActionCut)
	return cut
}

// Repair ends the cut. A second call does nothing.
func (c *Cut) Repair() {
	if index := slices.Index(c.network.cuts, c); index >= 0 {
		c.network.cuts = slices.Delete(c.network.cuts, index, index+1)
		c.links.Heal()
		c.record(history.ActionRecover)
	}
}

func (c *Cut) record(action string) {
	n := c.network
	n.recordNote(history.KindFault, action)
	n.history[len(n.history)-1].Region = history.Region(c.region)
}

// updateLocation moves the phone to its Region. The identity is where its latest phone to log in, wake or roam is.
func (p *Phone) updateLocation() {
	p.Location = p.Region
	if previous := p.Identity.location; previous != 0 && previous != p.Location {
		p.record(history.Event{Kind: history.KindTravel, Region: history.Region(p.Location)})
	}
	p.Identity.location = p.Location
}

// isCutBetween takes two results of GetLocation.
func (n *Network) isCutBetween(first, second topology.GroupID) bool {
	return slices.ContainsFunc(n.cuts, func(cut *Cut) bool { return (first == cut.region) != (second == cut.region) })
}

// IsHomeReachable reports whether the phone believes that it can call the members of home.
func (p *Phone) IsHomeReachable(home topology.Home) bool { return p.core.IsHomeReachable(home) }

// HasMovedSlots reports whether the slot of any identity has changed its group.
func (n *Network) HasMovedSlots() bool {
	return slices.ContainsFunc(n.Identities, func(member *Identity) bool { return len(member.earlierGroups) > 0 })
}
