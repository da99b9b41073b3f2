package audit

import (
	"fmt"
	"math"
	"slices"
)

// wakeSignificance bounds the probability with which chance divides the phones as a value does. The audit makes at most 34 million such
// comparisons, so it reports a false finding less than once in 100,000 runs. A value that 28 of 32 callees have, and none of 32 controls, exceeds it.
const wakeSignificance = 1e-13

// wakeComparison compares the callees among phones with the controls. Their roles are random, and it knows no layout of a portal's memory.
type wakeComparison struct {
	phones []*testPhone
	// copies holds what each portal has of each phone.
	copies []map[stateOwner][]*stateCopy
}

func groupCopies(portals []*dump) (copies []map[stateOwner][]*stateCopy) {
	for _, d := range portals {
		byOwner := map[stateOwner][]*stateCopy{}
		for _, found := range d.copies {
			byOwner[found.stateOwner] = append(byOwner[found.stateOwner], found)
		}
		copies = append(copies, byOwner)
	}
	return copies
}

// difference is a condition on a value, with the probability that chance divides the phones as it does.
type difference struct {
	chance float64
	text   string
}

// findDifferences returns the most significant difference in the numbers of copies of each kind, and that in the bytes around all copies, if they
// exceed wakeSignificance. One stray copy would otherwise decide which kind is reported.
func (c wakeComparison) findDifferences() (texts []string) {
	fields := difference{chance: wakeSignificance}
	var differences []difference
	for kind := range stateKindCount {
		counts := difference{chance: wakeSignificance}
		c.compareValues(&counts, fmt.Sprintf("the number of copies of its %s in all portals", kind), func(p *testPhone, values []byte) []byte {
			total := 0
			for _, byOwner := range c.copies {
				total += len(byOwner[stateOwner{p, kind}])
			}
			return append(values, byte(min(total, math.MaxUint8)))
		})
		c.compareValues(&counts, fmt.Sprintf("the number of copies of its %s in one portal", kind), func(p *testPhone, values []byte) []byte {
			for _, byOwner := range c.copies {
				values = append(values, byte(min(len(byOwner[stateOwner{p, kind}]), math.MaxUint8)))
			}
			return values
		})
		differences = append(differences, counts)
		for offset := range len(stateContext{}) {
			c.compareValues(&fields, fmt.Sprintf("the byte at offset %+d from its %s", offset-contextRadius, kind), func(p *testPhone, values []byte) []byte {
				for _, byOwner := range c.copies {
					for _, found := range byOwner[stateOwner{p, kind}] {
						values = append(values, found.context[offset])
					}
				}
				return values
			})
		}
	}
	for _, best := range append(differences, fields) {
		if best.text != "" {
			texts = append(texts, best.text)
		}
	}
	return texts
}

// compareValues tests, for each limit, whether a phone has a value that is equal to it, at most it, or at least it. It replaces best with any
// more significant result.
func (c wakeComparison) compareValues(best *difference, name string, appendValues func(*testPhone, []byte) []byte) {
	relations := [...]string{"", "at most ", "at least "}
	var holderCounts [len(relations)][256][roleCallee + 1]int
	var phoneCounts [roleCallee + 1]int
	var values []byte
	for _, p := range c.phones {
		phoneCounts[p.role]++
		values = appendValues(p, values[:0])
		slices.Sort(values)
		for _, value := range slices.Compact(slices.Clone(values)) {
			holderCounts[0][value][p.role]++
		}
		for limit := 0; limit < 256 && len(values) > 0; limit++ {
			if int(values[0]) <= limit {
				holderCounts[1][limit][p.role]++
			}
			if int(values[len(values)-1]) >= limit {
				holderCounts[2][limit][p.role]++
			}
		}
	}
	for relation := range holderCounts {
		for limit, counts := range &holderCounts[relation] {
			if chance := computeDivisionChance(counts[roleCallee], phoneCounts[roleCallee], counts[roleControl], phoneCounts[roleControl]); chance < best.chance {
				*best = difference{chance, fmt.Sprintf("%s is %s%d for %d of %d callees and %d of %d controls",
					name, relations[relation], limit, counts[roleCallee], phoneCounts[roleCallee], counts[roleControl], phoneCounts[roleControl])}
			}
		}
	}
}
