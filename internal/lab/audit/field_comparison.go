package audit

import (
	"fmt"
	"math"
)

// divisionSignificance is exceeded by a value that 21 of 24 phones have, and none of 24 others.
const divisionSignificance = 1e-10

// fieldAnchor is a kind of value that is tied to a phone, in one source.
type fieldAnchor struct {
	source Source
	name   string
}

// fieldValues holds the set of the values that any copy of an anchor has at each offset.
type fieldValues [len(stateContext{})][256 / 64]uint64

// fieldComparison finds the bytes whose values divide phones into two given classes.
type fieldComparison map[fieldAnchor]map[*testPhone]*fieldValues

func (c fieldComparison) addContext(anchor fieldAnchor, p *testPhone, context *stateContext) {
	if c[anchor] == nil {
		c[anchor] = map[*testPhone]*fieldValues{}
	}
	if c[anchor][p] == nil {
		c[anchor][p] = new(fieldValues)
	}
	values := c[anchor][p]
	for offset, value := range context {
		values[offset][value/64] |= 1 << (value % 64)
	}
}

func (c fieldComparison) hasPhone(isMatch func(*testPhone) bool) bool {
	for _, phones := range c {
		for p := range phones {
			if isMatch(p) {
				return true
			}
		}
	}
	return false
}

type division struct {
	source Source
	text   string
}

// findDivisions returns, for each anchor, the most significant value that sets the phones with isMarked apart. className describes those.
func (c fieldComparison) findDivisions(className string, isMarked func(*testPhone) bool) (divisions []division) {
	for anchor, phones := range c {
		var marked, others []*fieldValues
		for p, values := range phones {
			if isMarked(p) {
				marked = append(marked, values)
			} else {
				others = append(others, values)
			}
		}
		leastChance, text := divisionSignificance, ""
		for offset := range len(fieldValues{}) {
			for value := range 256 {
				markedCount, otherCount := countHolders(marked, offset, value), countHolders(others, offset, value)
				chance := computeDivisionChance(markedCount, len(marked), otherCount, len(others))
				if chance < leastChance {
					leastChance, text = chance, fmt.Sprintf("the value %d at offset %+d from %s, for %d of %d %s and %d of %d others",
						value, offset-contextRadius, anchor.name, markedCount, len(marked), className, otherCount, len(others))
				}
			}
		}
		if text != "" {
			divisions = append(divisions, division{anchor.source, text})
		}
	}
	return divisions
}

func countHolders(phones []*fieldValues, offset, value int) (count int) {
	for _, values := range phones {
		count += int(values[offset][value/64] >> (value % 64) & 1)
	}
	return count
}

// computeDivisionChance returns the probability that a property which is independent of a phone's class has firstCount holders among
// firstTotal phones of one class, and secondCount among secondTotal of the other.
func computeDivisionChance(firstCount, firstTotal, secondCount, secondTotal int) float64 {
	return math.Exp(computeLogBinomial(firstTotal, firstCount) + computeLogBinomial(secondTotal, secondCount) -
		computeLogBinomial(firstTotal+secondTotal, firstCount+secondCount))
}

// computeLogBinomial returns the logarithm of the number of ways to choose chosenCount of totalCount.
func computeLogBinomial(totalCount, chosenCount int) float64 {
	computeLogFactorial := func(count int) float64 {
		result, _ := math.Lgamma(float64(count + 1))
		return result
	}
	return computeLogFactorial(totalCount) - computeLogFactorial(chosenCount) - computeLogFactorial(totalCount-chosenCount)
}
