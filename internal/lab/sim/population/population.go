// Package population derives, from a workload's seed, where each identity lives, which ones are
// offline, and who calls whom. Every shard of a run computes the same population without
// communicating.
package population

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/workload"
)

// Population is immutable and safe for concurrent use. Countries are numbered from the largest, and
// each holds a contiguous range of identities.
type Population struct {
	// HotIdentity is the callee of the phases' hot_identity share. It is powered, if any identity is.
	HotIdentity history.Identity

	settings                   workload.Population
	sleepShare, webSocketShare float64
	// starts holds the first identity of each country, and then the number of identities.
	starts []int
	// order is a random permutation of the identities. The offline ones come last.
	order        []history.Identity
	poweredCount int
	offline      []bool
	callerRanks  []history.Identity
	// callees draws an identity of each country, and calleeCountries a country by its callees' weight.
	callees         []Distribution
	calleeCountries Distribution
}

// New returns the population of a workload on a topology with countryCount regions.
func New(load *workload.Workload, countryCount int) *Population {
	random := NewRandom(load.Seed, StreamPopulation, 0)
	p := &Population{
		settings:       load.Population,
		sleepShare:     load.Handset.Sleep,
		webSocketShare: load.Network.WebSocket,
		starts:         divideCountries(load.Phones, countryCount, &load.Population),
		order:          drawPermutation(random, load.Phones),
		poweredCount:   load.Phones - int(math.Round(load.Population.Offline*float64(load.Phones))),
		offline:        make([]bool, load.Phones),
		callerRanks:    drawPermutation(random, load.Phones),
	}
	p.HotIdentity = p.order[0]
	for _, identity := range p.order[p.poweredCount:] {
		p.offline[identity] = true
	}
	calleeRanks := drawPermutation(random, load.Phones)
	for country := range countryCount {
		ranks := calleeRanks[p.starts[country]:p.starts[country+1]]
		p.callees = append(p.callees, NewDistribution(len(ranks), func(index int) float64 {
			return computeZipfWeight(int(ranks[index]), p.settings.CalleeZipf)
		}))
	}
	p.calleeCountries = NewDistribution(countryCount, func(country int) float64 { return p.callees[country].GetTotal() })
	return p
}

func computeZipfWeight(rank int, exponent float64) float64 {
	return math.Pow(float64(rank+1), -exponent)
}

func divideCountries(identityCount, countryCount int, settings *workload.Population) []int {
	getWeight := func(rank int) float64 { return computeZipfWeight(rank, settings.CountryZipf) }
	sizes := NewDistribution(countryCount, getWeight)
	if share, othersWeight := settings.LargestCountryShare, sizes.GetTotal()-sizes[0]; share > 0 {
		sizes = NewDistribution(countryCount, func(rank int) float64 {
			if rank == 0 {
				return share
			}
			return (1 - share) * getWeight(rank) / othersWeight
		})
	}
	starts := make([]int, 1, countryCount+1)
	for _, cumulative := range sizes {
		starts = append(starts, int(math.Ceil(float64(identityCount)*(cumulative/sizes.GetTotal()))))
	}
	return starts
}

func drawPermutation(random *rand.Rand, count int) []history.Identity {
	permutation := make([]history.Identity, count)
	for index := range permutation {
		other := random.IntN(index + 1)
		permutation[index], permutation[other] = permutation[other], history.Identity(index)
	}
	return permutation
}

// GetCountry returns the country in which an identity starts.
func (p *Population) GetCountry(identity history.Identity) int {
	return sort.SearchInts(p.starts, int(identity)+1) - 1
}

// IsOffline reports whether an identity registers and then switches off.
func (p *Population) IsOffline(identity history.Identity) bool { return p.offline[identity] }

// IsBehindNAT reports whether an identity's devices use the carrier NAT's address.
func (p *Population) IsBehindNAT(identity history.Identity) bool {
	return isInShare(uint64(identity)+1, p.settings.SharedAddress)
}

// IsSleeper reports whether an identity's phones suspend when they are idle.
func (p *Population) IsSleeper(identity history.Identity) bool {
	return isInShare(^uint64(identity), p.sleepShare)
}

// UsesWebSocket reports whether an identity's networks block UDP.
func (p *Population) UsesWebSocket(identity history.Identity) bool {
	return isInShare((uint64(identity)+1)<<32, p.webSocketShare)
}

// ChoosesRegionalHome reports whether an identity has its home in its country, provided that the country has one.
func (p *Population) ChoosesRegionalHome(identity history.Identity) bool {
	return isInShare(^(uint64(identity) << 32), p.settings.RegionalHome)
}

func isInShare(key uint64, share float64) bool { return float64(mixBits(key)>>11)/(1<<53) < share }

// GetPoweredCount returns the number of identities that are not offline.
func (p *Population) GetPoweredCount() int { return p.poweredCount }

// GetOrder returns all identities in a random order, with the offline ones last. Every prefix is
// therefore a seeded sample of the powered identities. The result must not be modified.
func (p *Population) GetOrder() []history.Identity { return p.order }

// GetCallerWeight returns the relative rate at which an identity places calls.
func (p *Population) GetCallerWeight(identity history.Identity) float64 {
	if p.offline[identity] {
		return 0
	}
	return computeZipfWeight(int(p.callerRanks[identity]), p.settings.CallerZipf)
}

// DrawCallee returns the callee of an attempt from callerCountry. It is never the caller.
func (p *Population) DrawCallee(random *rand.Rand, phase *workload.Phase, caller history.Identity, callerCountry int) history.Identity {
	var country int
	switch draw := random.Float64(); {
	case draw < phase.HotIdentity && caller != p.HotIdentity:
		return p.HotIdentity
	case draw < phase.HotIdentity+phase.HotCountry:
		country = 0
	case random.Float64() < p.settings.SameCountry:
		country = callerCountry
	default:
		country = p.calleeCountries.DrawExcept(random, callerCountry)
	}
	start := p.starts[country]
	if len(p.callees[country]) > 0 {
		if callee := history.Identity(start + p.callees[country].DrawExcept(random, int(caller)-start)); callee != caller {
			return callee
		}
	}
	// The country holds no other identity.
	return history.Identity((int(caller) + 1 + random.IntN(len(p.order)-1)) % len(p.order))
}

// DrawOtherCountry returns the destination of a roam that leaves country, weighted by population.
func (p *Population) DrawOtherCountry(random *rand.Rand, country int) int {
	start, size := p.starts[country], p.starts[country+1]-p.starts[country]
	if size == len(p.order) {
		return (country + 1) % len(p.callees)
	}
	identity := random.IntN(len(p.order) - size)
	if identity >= start {
		identity += size
	}
	return p.GetCountry(history.Identity(identity))
}

// SelectPowerCut returns the identities that a power cut hits, in the order in which they reboot.
func (p *Population) SelectPowerCut(random *rand.Rand, event *workload.Event) []history.Identity {
	var selected []history.Identity
	start := 0
	for countries := min(event.Countries, len(p.callees)); len(selected) < event.Phones && countries <= len(p.callees); countries++ {
		var candidates []history.Identity
		for ; start < p.starts[countries]; start++ {
			if !p.offline[start] {
				candidates = append(candidates, history.Identity(start))
			}
		}
		shuffle(random, candidates)
		selected = append(selected, candidates[:min(len(candidates), event.Phones-len(selected))]...)
	}
	shuffle(random, selected)
	return slices.Clip(selected)
}

func shuffle(random *rand.Rand, identities []history.Identity) {
	random.Shuffle(len(identities), func(i, j int) { identities[i], identities[j] = identities[j], identities[i] })
}
