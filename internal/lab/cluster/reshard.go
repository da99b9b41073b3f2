package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

// GetRouters returns Routers, and may run concurrently with [Cluster.Reshard].
func (m *Manifest) GetRouters() []*Router {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.Routers
}

func (c *Cluster) getProcess(router *Router) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[router]
}

// Reshard publishes a topology in which the first groupCount global lighthouse groups share the slots. It starts
// the groups that are missing, and the others retire and keep running. The cluster must have no proxies.
func (c *Cluster) Reshard(ctx context.Context, groupCount int) error {
	spec, err := topologyfile.LoadSpec(c.GetTopologyPath())
	if err != nil {
		return err
	}
	var groups []string
	for _, router := range spec.Routers {
		if router.Level == topology.Lighthouse && router.Home == "" && !slices.Contains(groups, router.Group) {
			groups = append(groups, router.Group)
		}
	}
	routerCount := len(spec.Routers)
	// An audit must not find a name by chance.
	drawSuffix := func() string { return strings.ToLower(rand.Text()[:8]) }
	for len(groups) < groupCount {
		groups = append(groups, fmt.Sprintf("lighthouses-%d-%s", len(groups)+1, drawSuffix()))
		for index := range topology.LighthouseGroupSize {
			name := fmt.Sprintf("lighthouse-%d-%d-%s", len(groups), index+1, drawSuffix())
			spec.Routers = append(spec.Routers, topologyfile.RouterSpec{Name: name, Level: topology.Lighthouse, Group: groups[len(groups)-1]})
		}
	}
	configs := assignLocalAddresses(spec, c.AddressBlock, &c.options)
	for index, router := range spec.Routers {
		spec.Routers[index].Retiring = router.Level == topology.Lighthouse && slices.Index(groups, router.Group) >= groupCount
	}
	var added []*Router
	if err := authority.Update(c.GetAuthorityPath(), func(signer *authority.Authority) (err error) {
		added, err = c.publishRouters(signer, spec, configs[routerCount:])
		return err
	}); err != nil {
		return err
	}
	if err := c.addRouters(added); err != nil {
		return err
	}
	update, err := os.ReadFile(filepath.Join(c.Path, document.GetFileName(topology.KindTopology)))
	if err != nil {
		return err
	}
	for _, spine := range c.ListRouters(topology.Spine) {
		if c.getProcess(spine).isResponsive() {
			return status.SubmitUpdate(ctx, spine.AdminAddress, update)
		}
	}
	return fmt.Errorf("no spine is running to take the topology with %d lighthouse groups", groupCount)
}

func (c *Cluster) addRouters(added []*Router) error {
	c.mutex.Lock()
	c.Routers = slices.Concat(c.Routers, added)
	sortRouters(c.Routers)
	for _, router := range added {
		c.processes[router] = c.newRouterProcess(router)
	}
	c.RouterCount += len(added)
	c.mutex.Unlock()
	if err := c.writeFile(); err != nil {
		return err
	}
	return c.Restart(added...)
}

// FetchMove returns what `mist status` shows of the latest move of the global home's slots.
func (c *Cluster) FetchMove(ctx context.Context) (total status.Move, isFinished bool) {
	var routers []*status.Router
	for _, router := range c.ListRouters(topology.Lighthouse) {
		routers = append(routers, &status.Router{AdminAddress: router.AdminAddress})
	}
	return status.FetchNetwork(ctx, routers, time.Now()).SumMoves(topology.GlobalHome)
}
