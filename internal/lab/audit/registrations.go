package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// roamFieldSignificance is exceeded by a field with two values, of which 96 roams change about half.
const roamFieldSignificance = 1e-8

// fieldChanges counts, for each offset from an identity in a lighthouse, the registrations that changed the byte there.
type fieldChanges struct{ allCounts, roamCounts [len(stateContext{})]int }

// checkRegistrations looks for a stored field that only a roam changes. It would tell the phones that have replaced a
// stopped portal from those that roamed. Each phone roams in one round, and registers within its visit in the other.
func (a *auditor) checkRegistrations(ctx context.Context, s *testPhones, directory *topology.Directory, lighthouses []*target) error {
	if len(directory.Spines) < 2 {
		a.result.Omissions = append(a.result.Omissions, "spine groups of successive registrations: the network has one spine group")
		return nil
	}
	var dumps []*dump
	for _, router := range lighthouses {
		if router.pid != 0 && !slices.ContainsFunc(dumps, func(d *dump) bool { return d.Group == router.Group }) {
			dumps = append(dumps, &dump{target: router})
		}
	}
	state := newStateIndex(s.all)
	readDumps := func() error {
		return s.runTimersDuring(ctx, func() error {
			return forEach(ctx, dumps, func(ctx context.Context, d *dump) error { return d.readMemory(ctx, state, nil) })
		})
	}
	if err := readDumps(); err != nil {
		return err
	}
	var changes fieldChanges
	for roamers := range slices.Chunk(s.all, len(s.all)/2) {
		if err := s.registerAgain(ctx, roamers, directory.Regions[0].ID); err != nil {
			return err
		}
		if err := readDumps(); err != nil {
			return err
		}
		changes.addRound(dumps, roamers)
	}
	for offset, count := range changes.roamCounts {
		if boundChance(count, changes.allCounts[offset], 0.5) <= roamFieldSignificance {
			example := fmt.Sprintf("offset %+d from the end of an identity, which %d roams changed, and %d of as many other registrations",
				offset-contextRadius-anchorSize, count, changes.allCounts[offset]-count)
			a.result.addMatch(dumps[0].newFinding(Portals, count, example))
		}
	}
	a.result.addCheck("%d lighthouses for a field that tells %d roams from as many other registrations", len(dumps), len(s.all))
	return nil
}

// registerAgain returns once roamers have registered in a new visit, and the other phones in their present one.
func (s *testPhones) registerAgain(ctx context.Context, roamers []*testPhone, region topology.GroupID) error {
	for _, p := range s.all {
		p.hasRegistered = false
		if !slices.Contains(roamers, p) {
			p.core.RefreshRegistration(clock.Now())
		} else if err := p.core.ChangeNetwork(clock.Now(), region); err != nil {
			return err
		}
	}
	return s.runUntil(ctx, "register again", s.all, func(p *testPhone) bool { return p.hasRegistered && p.core.GetState() == phone.StateRegistered })
}

func (f *fieldChanges) addRound(dumps []*dump, roamers []*testPhone) {
	type change struct {
		phone  *testPhone
		offset int
	}
	changes := map[change]bool{}
	for _, d := range dumps {
		for _, found := range d.copies {
			for offset := 0; found.kind == stateIdentity && found.previous != nil && offset < len(found.context); offset++ {
				if found.context[offset] != found.previous[offset] {
					changes[change{found.phone, offset}] = true
				}
			}
		}
	}
	for c := range changes {
		f.allCounts[c.offset]++
		if slices.Contains(roamers, c.phone) {
			f.roamCounts[c.offset]++
		}
	}
}
