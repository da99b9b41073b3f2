package phone

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/flynn/noise"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A referral lets its holder place one call to a callee whose identity it does not learn. The referrer, whom the callee
// trusts, fixes the call ID, seals the boxes, and blinds the callee's Noise key by a factor that only those two can derive. The
// referrer lacks the blinded private key, so it can neither read the invite nor forge its caller. The boxes are masked, so the
// caller cannot combine a part of the referral with a guess of its callee. See journal/hotline.md and journal/hidden-calls.md.

// ErrInvalidReferral is the error of an Attempt whose Referral is malformed, or has no route from the phone's home.
var ErrInvalidReferral = errors.New("the referral is invalid")

// ReferralNote passes from the referrer to the callee. The caller can neither read nor change it.
type ReferralNote = incoming.ReferralNote

// maxTransitRoutes leaves a caller one transit group that is not its own.
const maxTransitRoutes = 2

type sealedNote [len(ReferralNote{}) + crypt.TagSize]byte

type referral struct {
	// The callee's group masks id and secret. Only then is the former derived from the latter.
	id         CallID
	secret     cancelSecret
	blindedKey [crypt.PublicKeySize]byte
	note       sealedNote
	home       topology.Home
	// routes holds the direct route, and then those through transit groups. Only each box and the ID of its groupKey are set.
	routes []peerRoute
}

func (r *referral) transcode(c *codec.Codec) {
	c.Array(r.id[:])
	c.Array(r.secret[:])
	c.Array(r.blindedKey[:])
	c.Array(r.note[:])
	codec.Uint16(c, &r.home)
	routeCount := uint8(len(r.routes))
	codec.Uint8(c, &routeCount)
	c.Require(routeCount > 0 && routeCount <= 1+maxTransitRoutes)
	if r.routes == nil {
		r.routes = make([]peerRoute, min(routeCount, 1+maxTransitRoutes))
	}
	for index := range r.routes {
		codec.Uint16(c, &r.routes[index].groupKey.ID)
		c.Array(r.routes[index].box[:])
	}
}

// referralKeys are the secrets that a referrer and a callee share for one call.
type referralKeys struct{ blindingFactor, noteKey crypt.Key }

// deriveReferralKeys gives the same result at the referrer and the callee, each of which passes the other as peer.
func deriveReferralKeys(own *identity.PrivateKey, peer, callee identity.ID, id CallID) (keys referralKeys, ok bool) {
	peerKey, ok := peer.GetNoisePublicKey()
	if !ok {
		return keys, false
	}
	shared, err := crypt.NoiseSuite.DH(own.GetNoiseKey().Private, peerKey)
	if err != nil {
		return keys, false
	}
	secret, context := crypt.Key(sha256.Sum256(shared)), slices.Concat(callee[:], id[:])
	return referralKeys{secret.Derive("referral blinding", context), secret.Derive("referral note", context)}, true
}

// CreateReferral returns the value of Attempt.Referral with which any member can call callee once. That phone must accept this
// one as its HostConfig.GetReferrer.
func (p *Phone) CreateReferral(callee identity.Address, note ReferralNote) ([]byte, error) {
	if p.directory == nil {
		return nil, ErrNotRegistered
	}
	random, r := p.host.config.Random, referral{home: callee.Home}
	random.Fill(r.secret[:])
	r.id = r.secret.deriveCallID()
	keys, ok := deriveReferralKeys(&p.config.PrivateKey, callee.ID, callee.ID, r.id)
	if !ok {
		return nil, ErrInvalidCallee
	}
	calleeKey, _ := callee.ID.GetNoisePublicKey() // deriveReferralKeys has checked it.
	r.blindedKey = crypt.BlindPublicKey(calleeKey, keys.blindingFactor)
	keys.noteKey.Encrypt(r.note[:0], 0, note[:], nil)
	destination := getLighthouseKey(p.directory, callee)
	firstKeys := slices.Insert(p.listTransitGroups(p.config.PrivateKey.GetID(), destination.ID), 0, destination)
	boxes, mask, err := signaling.SealMaskedBoxes(firstKeys, destination, callee.ID, random)
	if err != nil {
		return nil, ErrInvalidCallee
	}
	for index, box := range boxes {
		r.routes = append(r.routes, peerRoute{box: box, groupKey: firstKeys[index]})
	}
	mask.MaskCallID(&r.id)
	mask.MaskCancelSecret((*[len(r.secret)]byte)(&r.secret))
	return codec.Append(nil, func(c *codec.Codec) { r.transcode(c) }), nil
}

// listTransitGroups returns the groups through which the referrals of referrer reach destination from another home. A caller
// skips its own group, and the referrer can see which route it takes. If the referrer could choose the groups, it would find that of
// a withheld caller by trying each.
func (p *Phone) listTransitGroups(referrer identity.ID, destination topology.GroupID) (groups []topology.GroupKey) {
	if len(p.directory.Homes) == 0 {
		return nil
	}
	all := p.directory.Lighthouses
	for offset := range all {
		if key := all[(referrer.GetSlot()+offset)%len(all)]; key.ID != destination && len(groups) < maxTransitRoutes {
			groups = append(groups, key)
		}
	}
	return groups
}

// parseReferral returns the referral of referrer in encoded, and either its direct route or its transit routes.
func (p *Phone) parseReferral(referrer identity.ID, encoded []byte) (*referral, inviteRoute, error) {
	r := new(referral)
	if !codec.Parse(encoded, func(c *codec.Codec) { r.transcode(c) }) {
		return nil, inviteRoute{}, ErrInvalidReferral
	}
	home, isListed := p.directory.GetHome(r.home)
	if !isListed {
		return nil, inviteRoute{}, ErrInvalidReferral
	}
	destination, isListed := findGroupKey(home.Lighthouses, r.routes[0].groupKey.ID)
	if isListed && r.home == p.GetHome() {
		return r, inviteRoute{peerRoute: r.routes[0]}, nil
	}
	isSameGroup := func(route peerRoute, key topology.GroupKey) bool { return route.groupKey.ID == key.ID }
	if transits := r.routes[1:]; isListed && slices.EqualFunc(transits, p.listTransitGroups(referrer, destination.ID), isSameGroup) {
		if slices.ContainsFunc(transits, func(route peerRoute) bool { return !isSameGroup(route, p.getOwnLighthouseKey()) }) {
			return r, inviteRoute{transitRoutes: transits}, nil
		}
	}
	return nil, inviteRoute{}, ErrInvalidReferral
}

// selectTransitRoute precedes the first transmission of an attempt, and reports false while that must wait for a new binding.
// After a move of slots, the groups of the binding and of the directory can be those of both transitRoutes. Every phone whose
// binding precedes the change waits, for up to timing.RouteTimeout, because the referrer could otherwise tell those groups from the delay.
func (c *call) selectTransitRoute(now clock.Time) bool {
	p, invite := c.phone, c.invite
	if invite.transitRoutes == nil {
		return true
	}
	index := slices.IndexFunc(invite.transitRoutes, func(route peerRoute) bool { return !p.isOwnGroup(route.groupKey.ID) })
	if index < 0 || p.registration.resumption.isOutdated && now.Sub(invite.startTime) < timing.RouteTimeout {
		p.registration.expediteRefresh(now)
		return false
	}
	invite.peerRoute, invite.transitRoutes = invite.transitRoutes[index], nil
	return true
}

// getReferredHandshakeID returns the part of id that both parties of a referral know. The blinded key binds their handshake to the rest.
func getReferredHandshakeID(id CallID) CallID {
	clear(id[signaling.CallPrefixSize:])
	return id
}

// openReferredInvite is openInvite for an invite to the key that referrer has blinded for the call with id.
func (p *Phone) openReferredInvite(id CallID, isWithheld bool, message []byte, referrer identity.Address) (openedInvite, bool) {
	keys, ok := deriveReferralKeys(&p.config.PrivateKey, referrer.ID, p.config.PrivateKey.GetID(), id)
	if !ok {
		return openedInvite{}, false
	}
	blinded := crypt.BlindNoiseKey(p.config.PrivateKey.GetNoiseKey(), keys.blindingFactor)
	config := noise.Config{StaticKeypair: blinded, Random: p.host.config.Random}
	invite, ok := readInvite(getReferredHandshakeID(id), isWithheld, message, (*identity.ID)(blinded.Public), config, p.directory.ListMemberSigners())
	note, isAuthentic := keys.noteKey.Decrypt(nil, 0, invite.sealedNote, nil)
	if !isAuthentic || len(note) != len(ReferralNote{}) {
		return openedInvite{}, false
	}
	invite.caller.Referral = &incoming.Referral{Referrer: referrer, Note: ReferralNote(note)}
	return invite, ok
}
