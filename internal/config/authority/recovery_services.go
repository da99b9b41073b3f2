package authority

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// recoverServices adopts the keys of the issuer and the push gateways from the newest lighthouse view of each home in views,
// which are sorted by version. directory, unless it is nil, supplies the lifetime of memberships.
func (a *Authority) recoverServices(views []*topology.View, directory *topology.Directory) (findings []string, _ error) {
	if issuer := &a.state.Network.Issuer; directory != nil {
		if directory.Issuer != nil && (issuer.Directory == nil || issuer.Directory.Lifetime != directory.Issuer.Lifetime) {
			findings = append(findings, fmt.Sprintf("[issuer] needs membership_lifetime = %q", directory.Issuer.Lifetime))
		}
		issuer.Directory = directory.Issuer
	}
	isRecovered := map[topology.Home]bool{}
	for _, view := range slices.Backward(views) {
		if view.Self.Level != topology.Lighthouse || isRecovered[view.Self.Home] {
			continue
		}
		isRecovered[view.Self.Home] = true
		issuerFindings, err := a.recoverIssuer(view)
		if err != nil {
			return nil, err
		}
		findings = slices.Concat(findings, issuerFindings, addHomePrefix(a.state.Network.GetHomeRegion(view.Self.Home), a.recoverPushSecret(view)))
	}
	return findings, nil
}

func (a *Authority) recoverIssuer(view *topology.View) (findings []string, err error) {
	issuer := &a.state.Network.Issuer
	oldest, newest := view.KeyHistory.OldestIssuerGeneration, view.KeyHistory.IssuerGeneration
	switch {
	case view.Self.Home.IsRegional(): // It has only the KeyHistory.
	case view.Issuer != nil: // The keys give the generations also in a view without a KeyHistory.
		oldest, newest, err = a.findIssuerGenerations(view.Issuer)
		if err != nil {
			return nil, err
		}
	case issuer.View != nil: // The removal of the issuer revoked all its keys.
		newest = max(newest, getNextGeneration(issuer.KeyGeneration))
		oldest = newest
	}
	if oldest > issuer.OldestKeyGeneration || newest > issuer.KeyGeneration {
		issuer.OldestKeyGeneration, issuer.KeyGeneration = max(oldest, issuer.OldestKeyGeneration), max(newest, issuer.KeyGeneration)
		findings = append(findings, fmt.Sprintf("the issuer's key was replaced or removed: [issuer] needs key_generation = %d and oldest_key_generation = %d",
			issuer.KeyGeneration, issuer.OldestKeyGeneration))
	}
	if view.Self.Home == topology.GlobalHome {
		findings = append(findings, adoptIssuerSettings(issuer, view)...)
	}
	return findings, nil
}

// adoptIssuerSettings describes the settings in which view, which is that of a global lighthouse, differs from issuer.
func adoptIssuerSettings(issuer *topologyfile.Issuer, view *topology.View) (findings []string) {
	if view.Issuer != nil && (issuer.View == nil || issuer.View.Address != view.Issuer.Address) {
		findings = append(findings, fmt.Sprintf("[issuer] needs address = %q", view.Issuer.Address))
	}
	if view.IssuerHasRoster != nil && *view.IssuerHasRoster != issuer.HasRoster {
		issuer.HasRoster = *view.IssuerHasRoster
		findings = append(findings, fmt.Sprintf("[issuer] needs roster = %t", issuer.HasRoster))
	}
	issuer.View, issuer.HasRoster = view.Issuer, issuer.HasRoster && view.Issuer != nil
	return findings
}

func (a *Authority) findIssuerGenerations(view *topology.IssuerView) (oldest, newest uint8, err error) {
	for first, last := 0, len(view.SigningKeys)-1; first <= last && last <= math.MaxUint8; first, last = first+1, last+1 {
		if slices.Equal(view.SigningKeys, a.listIssuerKeys(uint8(first), uint8(last))) {
			return uint8(first), uint8(last), nil
		}
	}
	return 0, 0, errors.New("this backup cannot derive the issuer keys that the lighthouses trust; restore a newer one")
}

// recoverPushSecret keeps the seed of the backup only if view proves that it is still in use.
func (a *Authority) recoverPushSecret(view *topology.View) []string {
	secret, history := &a.state.Network.GetHome(view.Self.Home).PushSecret, &view.KeyHistory
	recovered := topologyfile.PushSecret{Generation: max(secret.Generation, history.PushGeneration)}
	finding := "the push keys were replaced or removed, and this backup cannot derive them: the next publication with [push] creates new ones"
	switch {
	case history.PushSalt != [16]byte{}:
		recovered = a.derivePushSecret(history.PushGeneration, history.PushSalt)
		finding = fmt.Sprintf("the push keys were replaced: [push] needs key_generation = %d", recovered.Generation)
	case view.Push == nil && recovered == *secret,
		view.Push != nil && view.Push.RequestKey == push.DeriveRequestKey(secret.Seed, view.ChannelGeneration):
		return nil
	}
	if recovered == *secret && recovered.Seed != (crypt.Key{}) {
		return nil
	}
	*secret = recovered
	return []string{finding}
}
