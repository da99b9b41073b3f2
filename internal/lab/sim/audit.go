package sim

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
)

// collectSecrets returns every identity of the run, and the addresses that this shard has used so far.
func (c *controller) collectSecrets() *audit.Secrets {
	secrets := &audit.Secrets{
		Identities:   make([]identity.ID, c.load.Phones),
		DisplayNames: []string{c.secrets.NameMarker}, Descriptions: []string{c.secrets.DescriptionMarker}, PushTokens: []string{c.secrets.PushMarker},
	}
	var deriving sync.WaitGroup
	threadCount := max(1, c.workerCount, runtime.GOMAXPROCS(0)-1) // A host has no workers, and leaves a CPU to its routers.
	for first := range threadCount {
		deriving.Go(func() {
			for index := first; index < c.load.Phones; index += threadCount {
				secrets.Identities[index] = c.getIdentityKey(history.Identity(index))
			}
		})
	}
	deriving.Wait()
	if c.isHost() {
		secrets.Addresses = c.member.ListShardAddresses()
	}
	if c.isHost() || !c.hasOwnAddresses {
		return secrets
	}
	departureTimes := make([][]clock.Time, len(c.workers))
	c.runOnWorkers(func(w *worker) { departureTimes[w.index] = slices.Clone(w.departureTimes) })
	secrets.Addresses = []netip.Addr{c.secrets.DeriveAddress(0)} // The carrier NAT.
	probes, now, wallTime := maps.Clone(c.probes.Departures), clock.Now(), time.Now()
	for index, worker := range c.workers {
		for number, departureTime := range departureTimes[index] {
			address := worker.getAddress(uint64(number + 1))
			delete(probes, address) // A phone has used it since.
			if departureTime == 0 {
				secrets.Addresses = append(secrets.Addresses, address)
			} else {
				secrets.AddDeparture(address, wallTime.Add(departureTime.Sub(now)))
			}
		}
	}
	for address, departureTime := range probes {
		secrets.AddDeparture(address, departureTime)
	}
	return secrets
}

// probePortals gives an audit some addresses that only probed, which simulated phones never do.
func (c *controller) probePortals(ctx context.Context) {
	if c.hasOwnAddresses && (c.options.Audit || c.options.SecretsPath != "") {
		c.probes.ProbePortals(ctx, c.initialDirectory.Regions[0].Portals)
	}
}

// saveSecrets lets `mist audit` examine the routers during the run and after it. endTime is zero until
// the phones stop.
func (c *controller) saveSecrets(endTime time.Time) error {
	if c.options.SecretsPath == "" {
		return nil
	}
	secrets := c.collectSecrets()
	secrets.EndTime = endTime
	return secrets.WriteFile(c.options.SecretsPath)
}

// getPushAllowance returns a delay within which 99% of the pushes are delivered.
func (w *world) getPushAllowance() time.Duration {
	if w.load.Handset.Sleep == 0 {
		return 0
	}
	return w.load.Handset.PushDelay + 5*w.load.Handset.PushJitter
}

// auditRouters runs between the last phase and the drain, with the calls still up. A host has no whole path on which to trace calls.
func (c *controller) auditRouters(ctx context.Context) (err error) {
	if !c.options.Audit {
		return nil
	}
	// The audit takes every CPU, and must not delay the attempts of the last phase.
	if err := sleepUntil(ctx, clock.Now().Add(report.RingDeadline+c.getPushAllowance())); err != nil {
		return err
	}
	c.printProgress("auditing the routers")
	options := audit.Options{Cluster: c.getLocalManifest(), Secrets: c.collectSecrets(), SampleSize: c.options.AuditSampleSize, PlaceCalls: !c.isHost(), ComparesWakes: true}
	c.result.Audit, err = audit.Run(ctx, options)
	if err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	return nil
}
