package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// checkRedirects is checkCalls with phones that have each replaced a portal, so that the relays hold state for them.
func (a *auditor) checkRedirects(ctx context.Context, options Options, issuer *authority.Authority, targets, lighthouses []*target) error {
	a.result.Omissions = append(a.result.Omissions, "arrivals, silent parties, call records and homes: repeat the audit without --redirects")
	return a.checkCalls(ctx, options, issuer, targets, lighthouses)
}

// prepareRedirects leaves directory two of its three portals, and derives the one in which the third replaces the second.
func (c *callCheck) prepareRedirects(directory *topology.Directory) error {
	portals := directory.Regions[0].Portals
	if len(portals) <= portalsPerPhone {
		return errors.New("redirects need a region with three portals on this machine")
	}
	c.nextDirectory = new(*directory)
	c.nextDirectory.Regions = slices.Clone(directory.Regions)
	c.nextDirectory.Regions[0].Portals, directory.Regions[0].Portals = []topology.PortalEntry{portals[0], portals[2]}, portals[:2]
	c.portals = slices.Delete(c.portals, 1, 2)
	return nil
}

// replacePortal returns once every phone's binding leads through both portals of directory.
func (s *testPhones) replacePortal(ctx context.Context, directory *topology.Directory) error {
	for _, p := range s.all {
		p.host.SetDirectory(directory)
		p.core.Advance(clock.Now())
	}
	return s.runUntil(ctx, "replace a portal", s.all, func(p *testPhone) bool {
		portals := p.core.GetPortals()
		return p.core.HasTwoBoundPortals() && slices.Contains(portals[:], directory.Regions[0].Portals[1].ID)
	})
}

// searchDeliverySecrets looks in every router on the path for the secrets with which anybody could attach in place of the phones.
func (c *callCheck) searchDeliverySecrets(ctx context.Context) (err error) {
	var secrets patternIndex
	for _, p := range c.phones.all {
		walkValues(reflect.ValueOf(&p.core), map[uintptr]bool{}, func(value reflect.Value) bool {
			if value.Type() == reflect.TypeFor[access.DeliverySecret]() && !value.IsZero() {
				secrets.addPattern(value.Bytes())
			}
			return value.Type() != reflect.TypeFor[phone.Host]()
		})
	}
	secrets.buildTables()
	for _, d := range slices.Concat(c.path, c.lighthouses) {
		for _, source := range allSources {
			var matches matchSet
			err = errors.Join(err, d.readSource(ctx, source, func(chunk chunk) {
				secrets.findPatterns(chunk.data, func(number uint32, offset int) {
					matches.add(value{number: number}, func() string {
						return fmt.Sprintf("the secret of an attachment at %#x in %s", chunk.offset+uint64(offset), cmp.Or(chunk.path, "memory"))
					})
				})
			}))
			if len(matches.values) > 0 {
				c.secretFindings = append(c.secretFindings, Finding{d.Level, d.Name, source, DeliverySecrets, len(matches.values), matches.example})
			}
		}
	}
	return err
}

// reportRedirects compares the relays' redirects of callees and controls. All relays of the region have each.
func (c *callCheck) reportRedirects(result *Result) {
	relays := slices.DeleteFunc(slices.Clone(c.path), func(d *dump) bool { return d.Level != topology.Relay })
	for _, finding := range compareRecords(relays, c.phones.all, c.window) {
		result.addMatch(finding)
	}
	hasRedirect := slices.ContainsFunc(relays, func(d *dump) bool { return d.hasCopy(stateToken) })
	result.applyControl(Finding{Level: topology.Relay, Category: CalleeState, Example: "no relay shows a redirect of the audit's phones"}, hasRedirect)
	result.addCheck("the redirects of those phones in %d relays, and all those routers for the phones' delivery secrets", len(relays))
}
