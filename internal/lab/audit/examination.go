package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// maxNesting bounds the layers of encodings and handles that are removed from a source.
	maxNesting = 2
	// leakSignificance is the probability below which matches of phone addresses are not chance. The
	// full topology makes 24,000 such tests.
	leakSignificance = 1e-10
)

// examination is the state of the search through one router.
type examination struct {
	*target
	patterns *patterns
	source   Source
	chunk    chunk

	matches   [sourceCount][categoryCount]matchSet
	addresses [sourceCount][formCount]addressMatches
	// rowFields holds the identities that have each field.
	rowFields map[rowField]matchSet
	// hasIdentityWindow and hasRouterAddress record that those searches matched, for the controls.
	hasIdentityWindow, hasRouterAddress bool
	handleCount                         int
	byteCount                           int64
	// isExamined records the sources that were read completely, and omissions describes the others.
	isExamined [sourceCount]bool
	omissions  []string
}

// matchSet is the distinct values of one category in one source.
type matchSet struct {
	values map[value]struct{}
	// example describes the first of them.
	example string
}

// value is the index of an identity, an IPv4 address, or the name of a subject.
type value struct {
	number uint32
	name   string
}

func (s *matchSet) add(seen value, describe func() string) {
	if s.values == nil {
		s.values, s.example = make(map[value]struct{}), describe()
	}
	s.values[seen] = struct{}{}
}

// addressMatches divides matches into phones and decoys. departed is a subset of phones.
type addressMatches struct{ phones, departed, decoys matchSet }

// origin locates decoded bytes in the current chunk.
type origin struct {
	offset int
	// layers describes what was removed to get them, and depth counts it.
	layers string
	depth  int
}

// resolve returns the origin of the bytes at offset in the data that o locates.
func (o origin) resolve(offset int) origin {
	if o.depth == 0 {
		o.offset = offset
	}
	return o
}

func (o origin) enterLayer(layer string, offset int) origin {
	return origin{o.resolve(offset).offset, " in " + layer + o.layers, o.depth + 1}
}

func (e *examination) describe(what string, at origin) string {
	if e.chunk.path == "" {
		return fmt.Sprintf("%s%s at address %#x", what, at.layers, e.chunk.offset+uint64(at.offset))
	}
	return fmt.Sprintf("%s%s at byte %d of %q", what, at.layers, e.chunk.offset+uint64(at.offset), e.chunk.path)
}

// examineSources searches every source of the router, and calls visit for each chunk.
func (e *examination) examineSources(ctx context.Context, visit func(*examination)) error {
	for e.source = range sourceCount {
		err := e.readSource(ctx, e.source, func(chunk chunk) {
			if ctx.Err() == nil {
				e.chunk, e.byteCount = chunk, e.byteCount+int64(len(chunk.data))
				e.search(chunk.data, origin{})
				visit(e)
			}
		})
		e.isExamined[e.source] = err == nil
		if errors.Is(err, errUnavailable) {
			e.omissions = append(e.omissions, fmt.Sprintf("%s of %s: %v", e.source, e.Name, err))
		} else if err != nil {
			return fmt.Errorf("read the %s of %s: %w", e.source, e.Name, err)
		}
	}
	e.chunk = chunk{}
	return ctx.Err()
}

// search records what data holds, then searches what it decodes to and what the router's keys open in it.
func (e *examination) search(data []byte, at origin) {
	routerAddresses := e.findRouterAddresses(data, at)
	var identities []occurrence
	e.patterns.findPatterns(data, func(number uint32, offset int) {
		e.recordPattern(number, at.resolve(offset))
		if index := number / formsPerIdentity; len(routerAddresses) > 0 && at.depth == 0 && int(index) < len(e.patterns.identities) {
			identities = append(identities, occurrence{offset, index})
		}
	})
	e.recordRowFields(identities, routerAddresses)
	e.patterns.addresses.findAddresses(data, func(form addressForm, address uint32, offset int) {
		found, seen := &e.addresses[e.source][form], value{number: address}
		describe := func() string {
			return e.describe(fmt.Sprintf("%s as %s", convertToAddr(address), form), at.resolve(offset))
		}
		if !e.patterns.addresses.isPhone(address) {
			found.decoys.add(seen, describe)
			return
		}
		found.phones.add(seen, describe)
		if e.patterns.departed.isPhone(address) {
			found.departed.add(seen, describe)
		}
	})
	if at.depth == maxNesting {
		return
	}
	e.openHandles(data, func(level topology.Level, contents []byte, offset int) {
		e.handleCount++
		if level != e.Level {
			e.matches[e.source][ForeignKeys].add(value{name: level.String()}, func() string {
				return e.describe(fmt.Sprintf("a handle of the %s level that its keys open", level), at.resolve(offset))
			})
		}
		e.search(contents, at.enterLayer("a handle", offset))
	})
	// Bytes that were decoded from text are rarely text again, so a second pass would only cost time.
	if at.depth == 0 {
		decodeText(data, func(encoding string, decoded []byte, offset int) { e.search(decoded, at.enterLayer(encoding, offset)) })
		expandDescriptions(data, func(encoding string, expanded []byte, offset int) {
			e.patterns.findPatterns(expanded, func(number uint32, _ int) { e.recordPattern(number, at.enterLayer(encoding, offset)) })
		})
	}
}

func (e *examination) recordPattern(number uint32, at origin) {
	prefixCount, extent := uint32(len(e.patterns.identities)*formsPerIdentity), ""
	identityPatternCount := prefixCount + uint32(len(e.patterns.windowOwners))
	if number >= prefixCount && number < identityPatternCount {
		number, extent, e.hasIdentityWindow = e.patterns.windowOwners[number-prefixCount], "at least 8 bytes of ", true
	}
	if index := number / formsPerIdentity; number < prefixCount {
		e.matches[e.source][Identities].add(value{number: index}, func() string {
			form := [formsPerIdentity]string{"the key", "the X25519 key", "the hash"}[number%formsPerIdentity]
			return e.describe(fmt.Sprintf("%s%s of %s", extent, form, e.patterns.identities[index]), at)
		})
		return
	}
	if subject := e.patterns.subjects[number-identityPatternCount]; subject.owner != e.getGroupID() && (subject.ownerRouter == 0 || subject.ownerRouter != e.ID) {
		e.matches[e.source][subject.category].add(value{name: subject.name}, func() string {
			return e.describe(fmt.Sprintf("%.60q", subject.name), at)
		})
	}
}

// applyStatisticalTests follows the last search.
func (e *examination) applyStatisticalTests() {
	e.concludeAddresses()
	e.concludeRowFields()
	if e.Level == topology.Portal {
		e.concludeDepartures()
	}
}

// concludeAddresses adds the IPv4 addresses of each form to the matches, unless chance explains them.
func (e *examination) concludeAddresses() {
	for source := range sourceCount {
		for form := range formCount {
			phones, decoys := e.addresses[source][form].phones, e.addresses[source][form].decoys
			significance := leakSignificance
			if isPermitted(PhoneAddresses, e.Level, source) {
				// Where addresses belong, a chance match only miscounts them. A portal may hold just one.
				significance = 1e-3
			}
			chance := boundChance(len(phones.values), len(phones.values)+len(decoys.values), e.patterns.addresses.getPhoneShare())
			if form != formText && chance > significance {
				continue
			}
			for address := range phones.values {
				e.matches[source][PhoneAddresses].add(address, func() string {
					return fmt.Sprintf("%s; %d phones match in this form, against %.1f of as many decoys",
						phones.example, len(phones.values), e.patterns.addresses.scaleDecoyCount(len(decoys.values)))
				})
			}
		}
	}
}
