package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// HasAction reports whether one of a workload's events has the action.
func HasAction(load *workload.Workload, action cluster.Action) bool {
	return slices.ContainsFunc(load.Events, func(event workload.Event) bool { return event.Action == string(action) })
}

// ChangesLinks reports whether a workload's events need cluster.Options.Partitionable.
func ChangesLinks(load *workload.Workload) bool {
	return HasAction(load, workload.ActionPartition) || HasAction(load, workload.ActionDegrade) || HasAction(load, workload.ActionCut)
}

// checkWorkload refuses, before the run starts, what the network at hand cannot do.
func checkWorkload(options *Options, directory *topology.Directory) error {
	if options.Workload.Population.RegionalHome > 0 && len(directory.Homes) == 0 {
		return fmt.Errorf("key %q: must be 0, because the topology has no regional groups", "population.regional_home")
	}
	if share := options.Workload.Population.LargestCountryShare; share > 0 && share < 1 && len(directory.Regions) == 1 {
		return fmt.Errorf("key %q: is %v, but the topology has only one region", "population.largest_country_share", share)
	}
	if options.Cluster == nil && !options.hasHosts() && options.Workload.Backbone.IsEmulated() {
		return fmt.Errorf("key %q: needs a cluster that the simulator starts", "backbone")
	}
	gatewayCount := len(options.Manifest.ListPushServiceAddresses())
	if options.Workload.Handset.Sleep > 0 && gatewayCount == 0 {
		return fmt.Errorf("key %q: needs a cluster with `--push-service %s`, or with a host of the level %s", "handset.sleep", cluster.SimulatedPushService, workload.LevelPushGateway)
	}
	for _, home := range directory.Homes {
		if options.Workload.Handset.Sleep > 0 && options.Workload.Population.RegionalHome > 0 && home.Push == nil {
			return fmt.Errorf("key %q: needs a push gateway in the home %q", "handset.sleep", home.Name)
		}
	}
	for index := range options.Workload.Events {
		if key, err := checkEvent(options, directory, &options.Workload.Events[index], gatewayCount); err != nil {
			return fmt.Errorf("key %q: %w", fmt.Sprintf("event[%d].%s", index+1, key), err)
		}
	}
	return nil
}

// checkEvent returns the key that an error concerns.
func checkEvent(options *Options, directory *topology.Directory, event *workload.Event, gatewayCount int) (key string, _ error) {
	switch load := options.Workload; {
	case event.Level == workload.LevelPushGateway && event.Count > gatewayCount:
		return "count", fmt.Errorf("is %d, but the cluster has %d push gateways", event.Count, gatewayCount)
	case event.Action == workload.ActionPowerCut || event.Level == workload.LevelPushGateway:
		return "", nil
	case options.Cluster == nil && !options.hasHosts():
		return "action", fmt.Errorf("%s needs a cluster that the simulator starts", event.Action)
	case options.hasHosts() && (event.Action == workload.ActionReshard || cluster.Action(event.Action) == cluster.ActionRestore):
		return "action", fmt.Errorf("%s needs a cluster on one machine", event.Action)
	case options.hasHosts() && dependsOnLeaders(event):
		return "target", fmt.Errorf("is %q, but no host knows all leaders; use %q", event.Target, cluster.TargetRandom)
	case event.Action == workload.ActionReshard && (load.Backbone.IsEmulated() || ChangesLinks(load)):
		return "action", fmt.Errorf("%s cannot be combined with partitions or an emulated backbone", event.Action)
	case cluster.Action(event.Action) == cluster.ActionWipe && event.Scope != workload.ScopeMember && HasAction(load, workload.ActionReshard):
		return "scope", fmt.Errorf("a wipe must have the scope %q in a workload with %s", workload.ScopeMember, workload.ActionReshard)
	}
	if event.Country > len(directory.Regions) {
		return "country", fmt.Errorf("is %d, but the topology has %d regions", event.Country, len(directory.Regions))
	}
	if event.Level == "" {
		return "", nil
	}
	return "count", checkCount(options.Manifest, newSelection(event, directory))
}

// dependsOnLeaders reports whether the routers of a fault depend on which lighthouses lead their groups.
func dependsOnLeaders(event *workload.Event) bool {
	return (event.Level == cluster.LevelEach || event.Level == topology.Lighthouse.String()) && event.Scope == workload.ScopeMember && cluster.Target(event.Target) != cluster.TargetRandom
}

func checkCount(manifest *cluster.Manifest, selection cluster.Selection) error {
	levels, err := manifest.ListLevels(selection)
	for _, level := range levels {
		groups, regionalCount := map[topology.GroupID]bool{}, 0
		for _, router := range manifest.ListRouters(level) {
			groups[router.Group] = true
			regionalCount += boolToInt(router.GetLocation() == selection.Region)
		}
		if selection.Region == 0 && selection.Count > len(groups) {
			return fmt.Errorf("is %d, but the topology has %d groups of level %s", selection.Count, len(groups), level)
		}
		if selection.Region != 0 && selection.Count > regionalCount {
			return fmt.Errorf("is %d, but that country has %d routers of level %s", selection.Count, regionalCount, level)
		}
	}
	return err
}

func newSelection(event *workload.Event, directory *topology.Directory) cluster.Selection {
	selection := cluster.Selection{Level: event.Level, Count: event.Count, Target: cluster.Target(event.Target), Scope: event.Scope, Site: event.Site}
	if event.Country > 0 {
		selection.Region = directory.Regions[event.Country-1].ID
	}
	return selection
}

func (c *controller) getLongestPowerCut() (longest time.Duration) {
	for _, event := range c.load.Events {
		longest = max(longest, event.Over)
	}
	return longest
}

// step is the start or the end of an event.
type step struct {
	at      time.Duration
	execute func() error
}

// runEvents executes the steps of all events one at a time, so that no two choose the same router.
// It closes c.eventsStarted when every event has started.
func (c *controller) runEvents(ctx context.Context, start clock.Time) error {
	var steps []step
	for index := range c.load.Events {
		event, random := &c.load.Events[index], population.NewRandom(c.load.Seed, population.StreamEvent, uint64(index))
		if c.isHost() && (event.Action == workload.ActionPowerCut || event.Level == workload.LevelPushGateway) {
			continue
		}
		if event.Action == workload.ActionPowerCut {
			steps = append(steps, c.preparePowerCut(event, random, start))
			continue
		}
		if event.Action == workload.ActionReshard {
			steps = append(steps, step{event.At, func() error { return c.reshard(ctx, event.Groups) }}, step{c.load.GetDuration(), func() error { return c.checkMove(ctx) }})
			continue
		}
		if event.Level == workload.LevelPushGateway && c.shardIndex > 0 {
			continue
		}
		fault := &fault{controller: c, event: event, random: random}
		defer fault.stopSlowing()
		for _, at := range c.load.ListStartTimes(event) {
			steps = append(steps, step{at, func() error { return fault.inject(ctx) }})
			if event.RecoverAfter != workload.Never {
				steps = append(steps, step{at + event.RecoverAfter, fault.recover})
			}
		}
	}
	steps = append(steps, step{c.load.GetDuration(), func() error { close(c.eventsStarted); return nil }})
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, step := range steps {
		if sleepUntil(ctx, start.Add(step.at)) != nil {
			break
		}
		if err := step.execute(); err != nil {
			return fmt.Errorf("event at %v: %w", step.at, err)
		}
	}
	<-ctx.Done()
	return nil
}

func (c *controller) preparePowerCut(event *workload.Event, random *rand.Rand, start clock.Time) step {
	identities := c.population.SelectPowerCut(random, event)
	return step{event.At, func() error {
		c.printLine("power cut: %d phones reboot within %v", len(identities), event.Over)
		c.runOnWorkers(func(w *worker) {
			for position, identity := range identities {
				if location := w.locations[identity]; location.isLocal && int(location.worker) == w.index {
					delay := time.Duration(float64(event.Over) * float64(position) / float64(len(identities)))
					w.cutPower(location.user, start.Add(event.At+delay))
				} else if !location.isLocal && w.index == 0 { // The drain must not wait for this phone's hang-ups.
					w.disruptionTimes[identity].Store(int64(w.now))
				}
			}
		})
		return nil
	}}
}

// fault is one router fault event. Each occurrence selects its routers anew.
type fault struct {
	*controller
	event  *workload.Event
	random *rand.Rand

	routers []*cluster.Router
	// names holds those of routers, or of the push gateways.
	names          []string
	recoverRouters func() error
}

func (f *fault) inject(ctx context.Context) (err error) {
	event := f.event
	if event.Level == workload.LevelPushGateway {
		return f.killPushGateways(ctx)
	}
	selection := newSelection(event, f.initialDirectory)
	f.recoverRouters = func() error { return nil }
	if event.Action == workload.ActionCut {
		return f.cutCountry(selection.Region)
	}
	if event.Action != workload.ActionDegrade {
		if err := f.selectRouters(ctx, selection); err != nil {
			return err
		}
	}
	local := f.listLocalRouters()
	f.traffic.readRouters(ctx, local) // The fault may reset their counters or make them unreadable.
	f.recordFault(event.Action)
	if cluster.Action(event.Action) == cluster.ActionWipe && (event.Scope == workload.ScopeGroup || event.Scope == workload.ScopeLevel) {
		f.recordLostBindings()
	}
	for _, router := range f.routers {
		if event.Action == workload.ActionSlow && router.Level == topology.Lighthouse {
			f.cohorts.addSlowGroup(router.Group)
		}
	}
	switch routers := f.options.Cluster; {
	case routers == nil:
	case event.Action == workload.ActionDegrade:
		f.recoverRouters, err = routers.Degrade(selection.Region, event.Degradation)
	case event.Action == workload.ActionSlow:
		f.recoverRouters = routers.Slow(time.Duration(event.CPUShare*float64(event.Period)), event.Period, local...)
	case event.Action == workload.ActionSlowDisk:
		f.recoverRouters, err = routers.SlowDisks(event.SyncDelay, local...)
	case event.Action == workload.ActionPartition:
		f.recoverRouters, err = routers.Partition(event.Cut, f.routers...)
	default:
		f.recoverRouters, err = routers.Inject(cluster.Action(event.Action), local...)
	}
	return err
}

// selectRouters gives every process of a run with hosts the same routers, without a message between them.
func (f *fault) selectRouters(ctx context.Context, selection cluster.Selection) (err error) {
	if f.options.hasHosts() {
		f.routers, err = f.options.Manifest.DrawRouters(selection, f.random, func(router *cluster.Router) bool { return !f.failedRouters[router] })
	} else {
		f.routers, err = f.options.Cluster.SelectRouters(ctx, selection, f.random)
	}
	f.names = nil
	for _, router := range f.routers {
		f.names = append(f.names, router.Name)
	}
	f.markRouters(true)
	return err
}

func (f *fault) markRouters(hasFailed bool) {
	if f.event.Action != workload.ActionSlow && f.event.Action != workload.ActionSlowDisk {
		for _, router := range f.routers {
			f.failedRouters[router] = hasFailed
		}
	}
}

// listLocalRouters returns those of f.routers that this process runs.
func (f *fault) listLocalRouters() (local []*cluster.Router) {
	if f.options.Cluster == nil {
		return nil
	}
	for _, router := range f.options.Cluster.GetRouters() {
		if slices.ContainsFunc(f.routers, func(selected *cluster.Router) bool { return selected.ID == router.ID }) {
			local = append(local, router)
		}
	}
	return local
}

// stopSlowing ends the goroutine of a workload.ActionSlow that has not recovered.
func (f *fault) stopSlowing() {
	if f.event.Action == workload.ActionSlow && f.recoverRouters != nil {
		_ = f.recoverRouters() // It cannot fail.
	}
}

func (f *fault) recover() error {
	f.recordFault(history.ActionRecover)
	f.markRouters(false)
	return f.recoverRouters()
}

// recordLostBindings covers this shard's identities.
func (f *fault) recordLostBindings() {
	for index, key := range f.identityKeys {
		holdsBinding := func(router *cluster.Router) bool {
			return router.Level == topology.Lighthouse && router.Group == f.getLighthouseGroup(f.initialDirectory, history.Identity(index), &key)
		}
		if key != (identity.ID{}) && slices.ContainsFunc(f.routers, holdsBinding) {
			f.lostBindings[index].Store(true)
			f.recorder.submitEvent(0, func() history.Event {
				return history.Event{Kind: history.KindBindingLost, Identity: history.Identity(index)}
			})
		}
	}
}

// recordFault writes to the history only in the first shard.
func (f *fault) recordFault(action string) {
	note, event := history.Note{Name: action, Routers: f.names}, history.Event{Kind: history.KindFault}
	if f.event.Action == workload.ActionCut {
		event.Region = history.Region(f.event.Country)
		f.printLine("%s [country %d]", action, f.event.Country)
	} else {
		f.printLine("%s %v", action, note.Routers)
	}
	if !f.isHost() && f.shardIndex == 0 {
		f.recorder.submitEvent(0, func() history.Event {
			event.Note = f.recorder.symbols.AddNote(note)
			return event
		})
	}
}
