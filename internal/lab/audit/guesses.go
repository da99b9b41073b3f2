package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// CandidateCount is the number of awake phones, the woken one included, among which each guess chooses.
	CandidateCount = 32
	// maxRankDeviation is in standard deviations. One of 20,000 features exceeds it by chance once in 50,000 audits.
	maxRankDeviation = 6
	// hitSignificance is exceeded by 27 hits in 72 tries, where chance gives 2.25. It is low because the tries share their awake phones.
	hitSignificance = 1e-20
)

// ArrivalScore is how well the dumps of two portals tell woken phones from awake ones, on one transport.
type ArrivalScore struct {
	Transport string
	// Feature is the best of FeatureCount at the first portal. At the second, it finds the woken phone in HitCount of
	// TryCount tries, and chance in one of CandidateCount.
	Feature                          string
	FeatureCount, HitCount, TryCount int
	// Findings has the features that find the woken phones more often, or rank them higher, than chance explains, at either portal.
	Findings []Finding
}

func (s ArrivalScore) String() string {
	return fmt.Sprintf("%s: %d hits in %d tries (chance: %.1f), by the best of %d features, %s; %d findings",
		s.Transport, s.HitCount, s.TryCount, float64(s.TryCount)/CandidateCount, s.FeatureCount, s.Feature, len(s.Findings))
}

// guessScore is the result of choosing, in each try, the phone whose feature is nearest to the caller's own.
type guessScore struct {
	name               string
	hitCount, tryCount int
	// meanRank is the mean share of the awake phones that are nearer than the woken one. Chance gives a half.
	meanRank float64
	// deviation is the distance of meanRank below a half, in standard deviations.
	deviation float64
}

// exceedsChance also tests the hits. A feature that finds the woken phone in two of three tries, and ranks it low in the others, has an ordinary mean rank.
func (s guessScore) exceedsChance() bool {
	return s.deviation >= maxRankDeviation || boundChance(s.hitCount, s.tryCount, 1.0/CandidateCount) <= hitSignificance
}

// scoreGuesses scores values. getReference returns the caller's own value in a try, if it has one.
func scoreGuesses(name string, values feature, targets, controls []*testPhone, getReference func(tryIndex int) (uint64, bool)) guessScore {
	var awake []uint64
	for _, p := range controls {
		if value, exists := values[p]; exists {
			awake = append(awake, value)
		}
	}
	score := guessScore{name: name}
	if len(awake) < CandidateCount-1 {
		return score
	}
	for index, target := range targets {
		reference, hasReference := getReference(index)
		value, hasValue := values[target]
		if !hasReference || !hasValue {
			continue
		}
		getDistance := func(value uint64) uint64 { return max(value, reference) - min(value, reference) }
		nearerCount, equalCount := 0, 0
		for _, other := range awake {
			switch cmp.Compare(getDistance(other), getDistance(value)) {
			case -1:
				nearerCount++
			case 0:
				equalCount++
			}
		}
		score.tryCount++
		score.meanRank += (float64(nearerCount) + float64(equalCount)/2) / float64(len(awake))
		if drawHit(nearerCount+rand.IntN(equalCount+1), len(awake)) {
			score.hitCount++
		}
	}
	if score.tryCount > 0 {
		score.meanRank /= float64(score.tryCount)
		score.deviation = (0.5 - score.meanRank) / math.Sqrt((1/float64(score.tryCount)+1/float64(len(awake)))/12)
	}
	return score
}

// drawHit draws the other candidates from awakeCount phones, and reports whether none is among the nearerCount.
func drawHit(nearerCount, awakeCount int) bool {
	for drawnCount := range CandidateCount - 1 {
		if rand.IntN(awakeCount-drawnCount) < nearerCount {
			return false
		}
	}
	return true
}

// scorePortal scores each of features against the phone that woke before, which stands for the caller's own, and
// each part of the tokens against the caller's latest.
func (c *arrivalCheck) scorePortal(d *dump, transport access.Transport, features portalFeatures) map[string]guessScore {
	tries := slices.DeleteFunc(slices.Clone(c.tries), func(try arrivalTry) bool { return try.target.sockets.transport != transport })
	controls := slices.DeleteFunc(slices.Clone(c.phones.all), func(p *testPhone) bool { return p.role != roleControl || p.sockets.transport != transport })
	var targets []*testPhone
	for _, try := range tries[1:] {
		targets = append(targets, try.target)
	}
	scores := map[string]guessScore{}
	for name, values := range features {
		scores[name] = scoreGuesses(name, values, targets, controls, func(index int) (uint64, bool) {
			value, exists := values[tries[index].target]
			return value, exists
		})
	}
	tokenFeatures := portalFeatures{}
	for _, p := range slices.Concat(targets, controls) {
		p.visitState(func(kind stateKind, data []byte) {
			if kind == stateToken && (*wire.Token)(data).GetPortal() == d.ID {
				for name, value := range listTokenFeatures(wire.Token(data)) {
					tokenFeatures.addValue(name, p, value)
				}
			}
		})
	}
	for name, values := range tokenFeatures {
		scores[name] = scoreGuesses(name, values, targets, controls, func(index int) (uint64, bool) {
			return listTokenFeatures(tries[index+1].tokens[d.ID])[name], true
		})
	}
	maps.DeleteFunc(scores, func(_ string, score guessScore) bool { return score.tryCount == 0 })
	return scores
}

// scoreTransport selects the feature at one portal and counts its hits at another, since the best of many features
// has more hits than chance where it was selected.
func (c *arrivalCheck) scoreTransport(transport access.Transport, features []portalFeatures) (ArrivalScore, error) {
	result := ArrivalScore{Transport: transportNames[transport]}
	for index, d := range c.portals {
		scores := c.scorePortal(d, transport, features[index])
		controlName := fmt.Sprintf("the location of copy 1 of its %s", stateToken)
		if transport == access.TransportWebSocket {
			controlName = descriptorFeature
		}
		if count := scores[controlName].tryCount; count < c.TryCount/2 {
			return result, fmt.Errorf("portal %s shows %s for only %d of %d woken %s phones", d.Name, controlName, count, c.TryCount, result.Transport)
		}
		sorted := slices.SortedFunc(maps.Values(scores), func(a, b guessScore) int { return cmp.Compare(b.deviation, a.deviation) })
		if index == 0 {
			complete := slices.IndexFunc(sorted, func(score guessScore) bool { return score.tryCount >= scores[controlName].tryCount })
			result.Feature, result.FeatureCount = sorted[complete].name, len(sorted)
		}
		result.HitCount, result.TryCount = scores[result.Feature].hitCount, scores[result.Feature].tryCount
		if significant := slices.DeleteFunc(sorted, func(score guessScore) bool { return !score.exceedsChance() }); len(significant) > 0 {
			best := significant[0]
			result.Findings = append(result.Findings, d.newFinding(Arrivals, len(significant), fmt.Sprintf(
				"%s, which finds a woken %s phone among %d in %d of %d tries", best.name, result.Transport, CandidateCount, best.hitCount, best.tryCount)))
		}
	}
	return result, nil
}
