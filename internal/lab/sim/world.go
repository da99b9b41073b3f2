package sim

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/pushservice"
	"github.com/vanterra/mist/internal/lab/sim/accessnet"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/lab/sim/shard"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// disruptionMargin covers a takeover that started before a call and completed during it.
const disruptionMargin = 10 * time.Second

// location says where an identity runs.
type location struct {
	user    uint32
	shard   uint16
	worker  uint8
	isLocal bool
}

// world is the state that all workers share. It is constant while they run, except as noted.
type world struct {
	load       *workload.Workload
	population *population.Population
	secrets    *population.Secrets
	// authority issues the membership certificates.
	authority        ed25519.PrivateKey
	initialDirectory *topology.Directory
	initialCache     *topology.DirectoryCache
	// hasOwnAddresses is set if the portals are on loopback, where each phone can have its own address.
	hasOwnAddresses bool

	// member is nil for a run on one machine.
	member                              *shard.Member
	shardIndex, shardCount, workerCount int
	locations                           []location
	totalCallerWeight                   float64
	workers                             []*worker
	// pushAgents has a connection to each push service, or is nil if no phone sleeps.
	pushAgents []*pushservice.Agent
	// homePushAgents divides pushAgents by the home of their gateways.
	homePushAgents map[topology.Home][]*pushservice.Agent

	// origin is the local time of the history's zero.
	origin   clock.Time
	recorder *recorder
	reasons  [phone.ReasonUnavailable + 1]history.Reason
	cohorts  cohorts
	borders  borders
	attempts attemptIndex

	// phaseEnds is set between the initial registration and the first phase.
	phaseEnds []clock.Time
	// identityKeys is written by each local identity's worker, before its first login.
	identityKeys []identity.ID
	// disruptionTimes holds the time of each identity's last loss of power, kill or takeover, or a local one's last login.
	disruptionTimes []atomic.Int64
	// lostBindings is set for each local identity whose group has lost all its disks.
	lostBindings []atomic.Bool
	// roamedRegions holds the history.Region to which each identity has last roamed, or zero.
	roamedRegions []atomic.Uint32
}

// newWorld derives the run's secrets from the authority's key and nonce, so that the nonce, which
// crosses the network between shards, reveals nothing.
func newWorld(load *workload.Workload, cache *topology.DirectoryCache, authority ed25519.PrivateKey, nonce string, symbols *history.Symbols) *world {
	directory := cache.Directory
	root := crypt.Key(sha256.Sum256(authority))
	w := &world{
		load: load, secrets: population.NewSecrets(root.Derive("simulation", []byte(nonce))),
		authority: authority, initialDirectory: directory, initialCache: cache, cohorts: newCohorts(load, symbols), borders: newBorders(directory),
		shardCount: 1, origin: clock.Now(),
	}
	address, _ := accessnet.FindAddress(&directory.Regions[0].Portals[0])
	w.hasOwnAddresses = address.Addr().IsLoopback()
	for reason := range w.reasons {
		w.reasons[reason] = symbols.InternReason(phone.Reason(reason).String())
	}
	return w
}

// createPopulation adds what only a process with phones needs.
func (w *world) createPopulation() {
	count := w.load.Phones
	w.population, w.identityKeys = population.New(w.load, len(w.initialDirectory.Regions)), make([]identity.ID, count)
	w.disruptionTimes, w.lostBindings, w.roamedRegions = make([]atomic.Int64, count), make([]atomic.Bool, count), make([]atomic.Uint32, count)
}

// assignIdentities deals the identities in random order to the shards, and this shard's to its
// workers, and returns those of each worker. Every worker gets an equal share of the powered ones.
func (w *world) assignIdentities() [][]history.Identity {
	w.workerCount = w.chooseWorkerCount()
	w.locations = make([]location, w.load.Phones)
	assigned := make([][]history.Identity, w.workerCount)
	for position, identity := range w.population.GetOrder() {
		w.totalCallerWeight += w.population.GetCallerWeight(identity)
		w.locations[identity].shard = uint16(position % w.shardCount)
		if position%w.shardCount == w.shardIndex {
			worker := position / w.shardCount % w.workerCount
			w.locations[identity] = location{uint32(len(assigned[worker])), uint16(w.shardIndex), uint8(worker), true}
			assigned[worker] = append(assigned[worker], identity)
		}
	}
	return assigned
}

// chooseWorkerCount uses no more workers than the load needs. An arrival is skipped if its own worker
// has no idle caller, so each must also have enough users.
func (w *world) chooseWorkerCount() int {
	const phonesPerWorker, callsPerWorker, minUsersPerWorker = 1000, 250, 64
	needed := float64(w.load.Phones) / phonesPerWorker
	for _, phase := range w.load.Phases {
		needed = max(needed, phase.CallsPerSecond/callsPerWorker)
	}
	count := min(int(math.Ceil(needed/float64(w.shardCount))), w.population.GetPoweredCount()/w.shardCount/minUsersPerWorker)
	return max(1, min(count, runtime.GOMAXPROCS(0), maxWorkers))
}

// getIdentityKey derives the key of another shard's identity on demand. Deriving all of them would
// cost each shard a minute of CPU time at 3 million phones.
func (w *world) getIdentityKey(index history.Identity) identity.ID {
	if w.locations != nil && w.locations[index].isLocal {
		return w.identityKeys[index]
	}
	key := w.secrets.DerivePrivateKey(index)
	return key.GetID()
}

// wasDisruptedSince reports whether an identity is known to have been disrupted since then.
func (w *world) wasDisruptedSince(index history.Identity, since clock.Time) bool {
	firstPhaseStart := w.phaseEnds[0].Add(-w.load.Phases[0].Duration)
	return clock.Time(w.disruptionTimes[index].Load()) >= max(since, firstPhaseStart)
}

// getCurrentRegion returns where an identity is. It learns of another shard's roam about 0.2 s late.
func (w *world) getCurrentRegion(index history.Identity) history.Region {
	return cmp.Or(history.Region(w.roamedRegions[index].Load()), toRegion(w.population.GetCountry(index)))
}
