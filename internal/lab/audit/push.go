package audit

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// unusedService has a name that RFC 6761 reserves, and which therefore never resolves.
const unusedService = "https://audit.invalid"

// addPushSecrets adds the tokens, and the gateways' seed, since ciphertext that a held key opens counts as plaintext.
func (p *patterns) addPushSecrets(tokens []string, network *topologyfile.Network) {
	for _, token := range tokens {
		p.addText(PushTokens, token, token)
	}
	if network.Push != nil {
		const name = "the key of the push gateways"
		p.addText(PushTokens, name, string(network.PushSecret.Seed[:keyPrefixSize]))
		p.addText(PushTokens, name, base64.StdEncoding.EncodeToString(network.PushSecret.Seed[:]))
	}
}

// startSuspension suspends the phone, or logs it out if the network has no push gateway. The endpoint of
// its random subscription is on none of the network's push services, so a gateway contacts nobody when it is called.
func (p *testPhone) startSuspension(directory *topology.Directory) error {
	if directory.Push == nil {
		return p.core.Logout(clock.Now())
	}
	directory.Push.Services = []string{unusedService} // Only the audit's phones have this copy.
	if p.subscription.Endpoint == "" {
		key, err := ecdh.P256().GenerateKey(rand.Reader)
		if err != nil {
			return err
		}
		p.subscription = push.Subscription{
			Endpoint: unusedService + "/" + rand.Text(), PublicKey: [65]byte(key.PublicKey().Bytes()), AuthSecret: [16]byte(generateRandomBytes(16)),
		}
	}
	return p.core.Suspend(clock.Now(), p.subscription)
}

// suspendPhones returns once the startSuspension of each of phones has completed.
func (s *testPhones) suspendPhones(ctx context.Context, phones []*testPhone, directory *topology.Directory) error {
	for _, p := range phones {
		if err := p.startSuspension(directory); err != nil {
			return err
		}
	}
	return s.runUntil(ctx, "suspend", s.all, func(p *testPhone) bool { return p.core.GetState() == phone.StateOffline || !slices.Contains(phones, p) })
}

// wakePhone reverses suspendPhones.
func (p *testPhone) wakePhone(region topology.GroupID) error {
	if p.suspension == nil {
		return p.core.Login(clock.Now(), region, true)
	}
	return p.core.Wake(clock.Now(), region, p.suspension, 0)
}

// checkPushTokens suspends the parties, and searches every router on their path for their subscriptions.
func (c *callCheck) checkPushTokens(ctx context.Context, directory *topology.Directory) error {
	err := c.phones.suspendPhones(ctx, c.phones.parties, directory)
	if err != nil {
		return err
	}
	var tokens patternIndex
	for _, p := range c.phones.parties {
		tokens.addPattern([]byte(strings.TrimPrefix(p.subscription.Endpoint, unusedService+"/")))
		tokens.addPattern(p.subscription.AuthSecret[:])
	}
	tokens.buildTables()
	for _, d := range slices.Concat(c.path, c.lighthouses) {
		for _, source := range allSources {
			err = errors.Join(err, c.searchPushTokens(ctx, d, source, &tokens))
		}
	}
	c.suspendedCount = len(c.phones.parties)
	for _, p := range c.phones.parties {
		// The logout that follows removes the token.
		err = errors.Join(err, p.wakePhone(c.region))
	}
	return err
}

func (c *callCheck) searchPushTokens(ctx context.Context, d *dump, source Source, tokens *patternIndex) error {
	var matches matchSet
	err := d.readSource(ctx, source, func(chunk chunk) {
		tokens.findPatterns(chunk.data, func(number uint32, offset int) {
			matches.add(value{number: number}, func() string {
				return fmt.Sprintf("the subscription of a suspended phone at %#x in %s", chunk.offset+uint64(offset), cmp.Or(chunk.path, "memory"))
			})
		})
	})
	if len(matches.values) > 0 {
		finding := d.newFinding(PushTokens, len(matches.values), matches.example)
		finding.Source = source
		c.secretFindings = append(c.secretFindings, finding)
	}
	return err
}
