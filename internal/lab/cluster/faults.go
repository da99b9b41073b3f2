package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Action is a kind of fault, spelled as in a workload file.
type Action string

// The actions.
const (
	// ActionKill crashes a router.
	ActionKill Action = "kill"
	// ActionPause freezes a router. Its connections stay open.
	ActionPause Action = "pause"
	// ActionPartition silently cuts a router from its neighbors. Phones still reach a portal.
	ActionPartition Action = "partition"
	// ActionWipe crashes a router and empties its data directory.
	ActionWipe Action = "wipe"
	// ActionRestore crashes a router and puts back the data directory that SaveDisks copied.
	ActionRestore Action = "restore"
)

// Inject applies a fault to all routers at once, and returns the function that ends it.
func (c *Cluster) Inject(action Action, routers ...*Router) (recoverRouters func() error, err error) {
	switch action {
	case ActionKill:
		c.Kill(routers...)
	case ActionPause:
		c.Pause(routers...)
		return func() error { c.Resume(routers...); return nil }, nil
	case ActionPartition:
		return c.Partition(workload.Cut{}, routers...)
	case ActionWipe:
		err = c.Wipe(routers...)
	case ActionRestore:
		err = c.RestoreDisks(routers...)
	default:
		return nil, fmt.Errorf("action %q is not kill, pause, partition, wipe or restore", action)
	}
	return func() error { return c.Restart(routers...) }, err
}

// Kill sends SIGKILL to all routers, and then waits until they have exited.
func (c *Cluster) Kill(routers ...*Router) { c.stopRouters(syscall.SIGKILL, routers) }

// Drain sends SIGTERM to all routers, and then waits until they have drained and exited.
func (c *Cluster) Drain(routers ...*Router) { c.stopRouters(syscall.SIGTERM, routers) }

func (c *Cluster) stopRouters(signal syscall.Signal, routers []*Router) {
	var exits []<-chan struct{}
	for _, router := range routers {
		exits = append(exits, c.getProcess(router).stop(signal))
	}
	for _, exited := range exits {
		<-exited
	}
}

// Restart starts those of routers that are not running. It does not wait for readiness.
func (c *Cluster) Restart(routers ...*Router) error {
	return runForEach(len(routers), func(index int) error { return c.getProcess(routers[index]).start() })
}

// Pause freezes routers with SIGSTOP.
func (c *Cluster) Pause(routers ...*Router) {
	for _, router := range routers {
		c.getProcess(router).setPaused(true)
	}
}

// Resume ends a Pause.
func (c *Cluster) Resume(routers ...*Router) {
	for _, router := range routers {
		c.getProcess(router).setPaused(false)
	}
}

// Partition silently cuts the links of routers that cut selects, and returns the function that heals
// them. It requires Options.Partitionable.
func (c *Cluster) Partition(cut workload.Cut, routers ...*Router) (healLinks func() error, err error) {
	if !c.options.Partitionable {
		return nil, errors.New("cluster was started without the proxies that a partition needs")
	}
	var ids []topology.RouterID
	for _, router := range routers {
		ids = append(ids, router.ID)
	}
	heal := c.proxy.Partition(ids, cut)
	return func() error { heal(); return nil }, nil
}

// IsolateRegion silently cuts every link that leaves region, and returns the function that heals them. It
// requires Options.Partitionable.
func (c *Cluster) IsolateRegion(region topology.GroupID) (healLinks func(), err error) {
	if !c.options.Partitionable {
		return nil, errors.New("cluster was started without the proxies that a cut needs")
	}
	return c.proxy.IsolateRegion(region), nil
}

// Degrade changes the uplinks of region, or of all regions if that is zero, and returns the function that
// restores them. It requires Options.Backbone or Options.Partitionable.
func (c *Cluster) Degrade(region topology.GroupID, conditions workload.Degradation) (restoreLinks func() error, err error) {
	if c.proxy == nil {
		return nil, errors.New("cluster was started without the proxies that a degraded link needs")
	}
	restore := c.proxy.Degrade(region, conditions)
	return func() error { restore(); return nil }, nil
}

// Slow lets routers run for only runTime of each period, and returns the function that ends that.
func (c *Cluster) Slow(runTime, period time.Duration, routers ...*Router) (recoverRouters func() error) {
	stopped := make(chan struct{})
	sleep := func(duration time.Duration) (isComplete bool) {
		select {
		case <-stopped:
			return false
		case <-time.After(duration):
			return true
		}
	}
	var worker sync.WaitGroup
	worker.Go(func() {
		for sleep(runTime) {
			c.Pause(routers...)
			sleep(period - runTime)
			c.Resume(routers...)
		}
	})
	return sync.OnceValue(func() error { close(stopped); worker.Wait(); return nil })
}

// Wipe kills routers and removes their data. Their keys and bundles stay.
func (c *Cluster) Wipe(routers ...*Router) error {
	c.Kill(routers...)
	return runForEach(len(routers), func(index int) error { return os.RemoveAll(routers[index].GetDataPath()) })
}

// SaveDisks copies the data of routers, or by default of every router, for RestoreDisks. A router is
// frozen during its copy, which is therefore what a crash would have left. They take turns, so that
// no group loses its quorum.
func (c *Cluster) SaveDisks(routers ...*Router) error {
	if len(routers) == 0 {
		routers = c.Routers
	}
	for _, router := range routers {
		wasPaused := c.getProcess(router).setPaused(true)
		err := replaceDirectory(c.getSavedDiskPath(router), router.GetDataPath())
		c.getProcess(router).setPaused(wasPaused)
		if err != nil {
			return fmt.Errorf("save the disk of %s: %w", router.Name, err)
		}
	}
	return nil
}

// RestoreDisks kills routers and replaces their data with what SaveDisks copied.
func (c *Cluster) RestoreDisks(routers ...*Router) error {
	for _, router := range routers {
		if _, err := os.Stat(c.getSavedDiskPath(router)); err != nil {
			return fmt.Errorf("router %s has no saved disk: %w", router.Name, err)
		}
	}
	c.Kill(routers...)
	return runForEach(len(routers), func(index int) error {
		return replaceDirectory(routers[index].GetDataPath(), c.getSavedDiskPath(routers[index]))
	})
}

func (c *Cluster) getSavedDiskPath(router *Router) string {
	return filepath.Join(c.Path, savedDisksDirectory, router.Name)
}

// replaceDirectory makes destination a copy of source. A source that does not exist counts as empty.
func replaceDirectory(destination, source string) error {
	if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(destination, 0o700)); err != nil {
		return err
	}
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.CopyFS(destination, os.DirFS(source))
}
