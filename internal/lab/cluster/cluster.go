package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/pion/turn/v5"

	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/backbone"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// DefaultTopology is the preset of a cluster whose options name none.
const DefaultTopology = "small"

// Options configures a cluster. The zero value starts DefaultTopology in a temporary directory.
type Options struct {
	// Topology is a preset or a topology file. A file's addresses are replaced with loopback addresses.
	Topology string
	// DataDirectory keeps the cluster's files after Close. If it is empty, Close removes them.
	DataDirectory string
	// Resume starts the cluster that DataDirectory already holds, with its keys and data. Without it,
	// the new cluster replaces one that was also started without it. A resumable cluster has no proxies.
	Resume bool
	// Source and Host select one host's share of a network that [Generate] wrote to Source.
	Source, Host string
	// Executable is the mist binary. The default is the running one.
	Executable string
	// RouterCPUs pins every router to these CPUs.
	RouterCPUs []int
	// FavorCaller lowers the priority of routers that share their CPUs with this process and greatly
	// outnumber them. The scheduler would otherwise give this process one share among a thousand.
	FavorCaller bool
	// LogLevel is the level of a new cluster's logs.
	LogLevel slog.Level
	// Backbone holds the conditions of the links between routers.
	Backbone workload.Backbone
	// Partitionable passes every link through a proxy in this process, as Partition requires.
	Partitionable bool
	// HasSlowDisks passes every fsync of the routers through this process, as SlowDisks requires.
	HasSlowDisks bool
	// KeepTURNServers lists the TURN servers of the topology, if any, in place of one in this process.
	KeepTURNServers bool
	// PushServices, unless empty, gives a new cluster a push gateway that contacts these origins, or
	// SimulatedPushService.
	PushServices []string
	// HasIssuer gives a new cluster on one machine an issuer, which redeems invitation codes.
	HasIssuer bool
	// UnlistedSetCount adds that many sets of unlisted portals to a new cluster on one machine.
	UnlistedSetCount uint8
	// OnExit, if set, is told when a router exits without being told to. It may be called concurrently.
	OnExit func(err error)
}

// getNiceness gives this process about half of a saturated machine, if a quarter of the routers are
// runnable. Each step of niceness divides a thread's share by 1.25.
func (o *Options) getNiceness(routerCount int) int {
	if !o.FavorCaller || len(o.RouterCPUs) > 0 {
		return 0
	}
	return int(math.Round(math.Log(float64(routerCount)/4/float64(runtime.NumCPU())) / math.Log(1.25)))
}

// needsProxy relies on the lower level of each link dialing the upper one.
func (o *Options) needsProxy(level topology.Level) bool {
	if level == topology.Relay {
		return o.Partitionable || o.Backbone.RegionalDelay > 0 || o.Backbone.RegionalLoss > 0
	}
	return level > topology.Relay && (o.Partitionable || o.Backbone.IsEmulated())
}

// Cluster is a set of running routers. Its methods are safe for concurrent use, but faults of one
// router must not overlap in time.
type Cluster struct {
	*Manifest

	options     Options
	spawner     *spawner
	syncDelayer *syncDelayer
	proxy       *backbone.Proxy
	turnServer  *turn.Server
	// resources are closed in reverse order, after the routers have exited.
	resources        []io.Closer
	processes        map[*Router]*process
	gatewayProcesses []*process
	closeOnce        func() error
}

// Start launches a cluster and returns once every router is ready.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := Launch(ctx, options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// InputError marks an error that the options or the files that they name caused.
type InputError struct{ error }

// Unwrap returns the cause.
func (e InputError) Unwrap() error { return e.error }

// Launch starts every router and does not wait for readiness. The routers stop at Close, and when
// this process dies.
func Launch(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{options: options, processes: map[*Router]*process{}}
	cluster.closeOnce = sync.OnceValue(cluster.releaseResources)
	if err := cluster.prepareDirectory(ctx); err != nil {
		return nil, errors.Join(InputError{err}, cluster.Close())
	}
	if err := cluster.startTURNServers(); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	if err := cluster.launchRouters(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	if err := cluster.startIssuer(); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	if err := cluster.startPushGateways(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// prepareDirectory locks the cluster's directory, and opens or creates its manifest.
func (c *Cluster) prepareDirectory(ctx context.Context) (err error) {
	options := &c.options
	if options.Resume && options.needsProxy(topology.Lighthouse) {
		return errors.New("partitions and emulated links need a new cluster")
	}
	if err := validateCPUs(options.RouterCPUs); err != nil {
		return err
	}
	path, err := c.lockDirectory()
	if err != nil {
		return err
	}
	switch existing, err := Open(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case options.Resume && !existing.Disposable:
		return c.resumeManifest(ctx, existing)
	case !existing.Disposable:
		return fmt.Errorf("%s holds a cluster of `mist cluster`; start that one, remove it, or choose another directory", path)
	default:
		if err := existing.removeFiles(); err != nil {
			return err
		}
	}
	c.Manifest = &Manifest{Path: path, Topology: cmp.Or(options.Topology, DefaultTopology), Disposable: !options.Resume}
	if options.Source != "" {
		return c.createFiles(func() error { return c.copyShare(options.Source, options.Host) })
	}
	spec, err := topologyfile.LoadSpec(c.Topology)
	if err != nil {
		return err
	}
	spec.GenerateUnlistedSets(int(options.UnlistedSetCount))
	block, reservation, err := reserveFreeBlock(ctx, options.Resume)
	if err != nil {
		return err
	}
	c.AddressBlock, c.resources = block, append(c.resources, reservation)
	if !options.KeepTURNServers {
		c.assignTURNAddresses(spec)
	}
	c.assignLocalPushGateways(spec, options.PushServices)
	c.assignLocalIssuer(spec, options.HasIssuer)
	return c.createFiles(func() error { return c.generateNetwork(spec, assignLocalAddresses(spec, block, options)) })
}

func (c *Cluster) lockDirectory() (path string, err error) {
	path = c.options.DataDirectory
	if path == "" {
		path, err = os.MkdirTemp("", "mist-cluster-")
		if err != nil {
			return "", err
		}
		c.resources = append(c.resources, closerFunc(func() error { return os.RemoveAll(path) }))
	} else if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	lock, err := textfile.LockDirectory(path)
	if err != nil {
		return "", err
	}
	c.resources = append(c.resources, lock)
	return filepath.Abs(path)
}

func (c *Cluster) resumeManifest(ctx context.Context, existing *Manifest) error {
	c.Manifest = existing
	switch {
	case c.options.Topology != "" && c.options.Topology != c.Topology:
		return fmt.Errorf("%s holds a cluster of topology %q, not %q", c.Path, c.Topology, c.options.Topology)
	case len(c.options.PushServices) > 0 && !slices.Equal(c.options.PushServices, c.PushServices):
		return fmt.Errorf("%s holds a cluster with the push services %q, not %q", c.Path, c.PushServices, c.options.PushServices)
	case c.options.HasIssuer && !c.HasIssuer():
		return fmt.Errorf("%s holds a cluster without an issuer", c.Path)
	case c.options.UnlistedSetCount > 0 && len(c.ListPortalLinks()) == 0:
		return fmt.Errorf("%s holds a cluster without unlisted portals", c.Path)
	case c.options.Host != "" && c.options.Host != c.Host:
		return fmt.Errorf("%s does not hold the share of host %q", c.Path, c.options.Host)
	case c.Host != "":
		return c.checkShare(c.options.Source)
	case !c.AddressBlock.IsValid():
		return fmt.Errorf("%s holds a network for several hosts; start one share with --from %[1]s --host NAME", c.Path)
	}
	reservation, err := reserveBlock(ctx, c.AddressBlock)
	if err == nil {
		c.resources = append(c.resources, reservation)
	}
	return err
}

// launchRouters starts from the top, so that most dials find their listener at the first attempt.
func (c *Cluster) launchRouters(ctx context.Context) (err error) {
	c.spawner, err = newSpawner(c.options.Executable, c.options.RouterCPUs, c.options.getNiceness(len(c.Routers)))
	if err != nil {
		return err
	}
	c.resources = append(c.resources, c.spawner)
	if c.options.HasSlowDisks {
		c.syncDelayer, err = newSyncDelayer(c.spawner)
		if err != nil {
			return err
		}
		c.resources = append(c.resources, c.syncDelayer)
	}
	if err := c.startProxy(ctx); err != nil {
		return err
	}
	for _, router := range c.Routers {
		c.processes[router] = c.newRouterProcess(router)
	}
	for _, router := range c.Routers {
		if err := cmp.Or(ctx.Err(), c.Restart(router)); err != nil {
			return err
		}
	}
	return nil
}

// GetEmulatorCounts returns zeros if no link is emulated.
func (c *Cluster) GetEmulatorCounts() backbone.Counts {
	if c.proxy == nil {
		return backbone.Counts{}
	}
	return c.proxy.GetCounts()
}

// Close kills every router and waits for it.
func (c *Cluster) Close() error { return c.closeOnce() }

func (c *Cluster) releaseResources() error {
	var exits []<-chan struct{}
	for _, process := range slices.AppendSeq(slices.Clone(c.gatewayProcesses), maps.Values(c.processes)) {
		exits = append(exits, process.close())
	}
	for _, exited := range exits {
		<-exited
	}
	var errs []error
	for _, resource := range slices.Backward(c.resources) {
		errs = append(errs, resource.Close())
	}
	return errors.Join(errs...)
}
