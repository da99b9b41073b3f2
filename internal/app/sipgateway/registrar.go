package sipgateway

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxBindingCount bounds the bindings. A new one evicts only one that cannot ring a softphone.
const maxBindingCount = 16

var (
	errInvalidWildcard   = errors.New("the contact * must be the only one, and needs Expires: 0")
	errTooManyContacts   = fmt.Errorf("REGISTER has more than %d contacts", maxBindingCount)
	errTooManySoftphones = fmt.Errorf("%d softphones are registered, which is the limit", maxBindingCount)
	errOutOfOrder        = errors.New("CSeq is not higher than that of an earlier request with this Call-ID")
)

// binding is a registered contact (RFC 3261, 10).
type binding struct {
	// contact has no expires parameter.
	contact  *sip.ContactHeader
	flow     endpoint.Flow
	callID   string
	sequence uint32
	expiry   clock.Time
	// isSilent is set once a probe has timed out.
	isSilent bool
}

// hasContact compares the URI, and the instance (RFC 5626, 6), which survives a change of address.
func (b *binding) hasContact(contact *sip.ContactHeader) bool {
	instance := getParameter(contact.Params, "+sip.instance")
	return contact.Address.Wildcard || isSameURI(b.contact.Address, contact.Address) ||
		instance != "" && instance == getParameter(b.contact.Params, "+sip.instance") &&
			getParameter(contact.Params, "reg-id") == getParameter(b.contact.Params, "reg-id")
}

// hasSameSoftphone also recognizes a softphone that has changed its user name or its transport.
func (b *binding) hasSameSoftphone(other binding) bool {
	return b.flow.HasSameSocket(other.flow) || b.callID == other.callID ||
		b.flow.Address.Addr() == other.flow.Address.Addr() && b.contact.Address.HostPort() == other.contact.Address.HostPort()
}

// softphoneChange is evidence that the softphone of a call may have restarted or moved.
type softphoneChange struct {
	// binding, unless nil, is new, and its softphone was at previousFlows before.
	binding       *binding
	previousFlows []endpoint.Flow
	// account is the address of record in the REGISTER of binding.
	account sip.Uri
}

func (c softphoneChange) replacesFlow(flow endpoint.Flow) bool {
	return slices.ContainsFunc(c.previousFlows, flow.HasSameSocket)
}

// registrar holds the bindings. All user names are one address of record.
type registrar struct {
	mutex sync.Mutex
	// bindings is ordered newest first, and is replaced as a whole.
	bindings []binding
}

func (r *registrar) listBindings(now clock.Time) []binding {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.bindings), func(b binding) bool { return now >= b.expiry })
}

func (r *registrar) setBindings(bindings []binding) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.bindings = bindings[:min(len(bindings), maxBindingCount)]
}

// applyRequest makes all changes of a REGISTER, or none (RFC 3261, 10.3). Calls must not be concurrent.
func (r *registrar) applyRequest(now clock.Time, request *sip.Request, isFlowClosed func(endpoint.Flow) bool) (change softphoneChange, err error) {
	contacts, flow := listContacts(request), getAuthenticatedFlow(request)
	callID, sequence := request.CallID().Value(), request.CSeq().SeqNo
	if len(contacts) > maxBindingCount {
		return change, errTooManyContacts
	}
	var added, kept []binding
	for _, contact := range contacts {
		lifetime := getLifetime(request, contact)
		if contact.Address.Wildcard && (len(contacts) > 1 || lifetime > 0) {
			return change, errInvalidWildcard
		}
		if lifetime > 0 && !slices.ContainsFunc(added, func(b binding) bool { return b.hasContact(contact) }) {
			stored := &sip.ContactHeader{Address: contact.Address, Params: slices.DeleteFunc(contact.Params.Clone(), func(parameter sip.HeaderKV) bool {
				return strings.EqualFold(strings.TrimSpace(parameter.K), "expires")
			})}
			added = append(added, binding{stored, flow, callID, sequence, now.Add(lifetime), false})
		}
	}
	isRefresh := false
	for _, old := range r.listBindings(now) {
		isReplaced := slices.ContainsFunc(contacts, old.hasContact)
		if !isReplaced {
			kept = append(kept, old)
		} else if old.callID == callID && sequence <= old.sequence {
			return change, errOutOfOrder
		}
		if isReplaced || old.callID == callID {
			change.previousFlows = append(change.previousFlows, old.flow)
		}
		isRefresh = isRefresh || old.callID == callID && old.flow.HasSameSocket(flow)
	}
	bindings := evictBindings(slices.Concat(added, kept), len(added), isFlowClosed)
	if len(bindings) > maxBindingCount {
		return change, errTooManySoftphones
	}
	r.setBindings(bindings)
	if len(added) > 0 && !isRefresh {
		change.binding, change.account = &added[0], request.To().Address
	}
	return change, nil
}

// evictBindings removes bindings beyond maxBindingCount whose softphone is gone or has a newer one, oldest first. It keeps
// the first addedCount. A softphone whose TCP connection has closed may still accept one.
func evictBindings(bindings []binding, addedCount int, isFlowClosed func(endpoint.Flow) bool) []binding {
	for index := len(bindings) - 1; index >= addedCount && len(bindings) > maxBindingCount; index-- {
		if b := bindings[index]; b.isSilent || slices.ContainsFunc(bindings[:index], b.hasSameSoftphone) || b.flow.Transport == endpoint.UDP && isFlowClosed(b.flow) {
			bindings = slices.Delete(bindings, index, index+1)
		}
	}
	return bindings
}

// probeBindings finds the bindings that a later REGISTER may evict.
func (g *Gateway) probeBindings() {
	for _, probed := range g.listSoftphones() {
		g.sendSoftphoneProbe(probed, func(response *sip.Response) {
			g.requestMutex.Lock()
			defer g.requestMutex.Unlock()
			bindings := g.registrar.listBindings(clock.Now())
			if index := slices.IndexFunc(bindings, func(b binding) bool { return b.contact == probed.contact }); index >= 0 {
				bindings[index].isSilent = response == nil
				g.registrar.setBindings(bindings)
			}
		})
	}
}

// listSoftphones returns the bindings to ring: the newest of each softphone, so that none rings twice.
func (g *Gateway) listSoftphones() (softphones []binding) {
	for _, candidate := range g.registrar.listBindings(clock.Now()) {
		if !slices.ContainsFunc(softphones, candidate.hasSameSoftphone) {
			softphones = append(softphones, candidate)
		}
	}
	if address := g.config.Softphone; len(softphones) == 0 && address.IsValid() {
		return []binding{{contact: &sip.ContactHeader{Address: newURI("softphone", address)}, flow: endpoint.Flow{Transport: endpoint.UDP, Address: address}}}
	}
	return softphones
}

func (g *Gateway) handleRegister(t serverTransaction) {
	now := clock.Now()
	previousCount := len(g.registrar.listBindings(now))
	change, err := g.registrar.applyRequest(now, t.request, g.endpoint.IsFlowClosed)
	if errors.Is(err, errTooManySoftphones) {
		g.config.Logger.Warn("cannot register a softphone", "error", err)
		g.probeBindings()
		t.respond(statusServiceUnavailable, newWarningHeader(err.Error()), sip.NewHeader("Retry-After", fmt.Sprint((timing.SIPTransactionTimeout+time.Second).Seconds())))
		return
	}
	if err != nil {
		t.respondError(err)
		return
	}
	bindings := g.registrar.listBindings(now)
	if change.binding != nil {
		g.config.Logger.Info("softphone registered", "softphone", t.request.Source())
	} else if len(bindings) < previousCount {
		g.config.Logger.Info("softphone unregistered")
	}
	var headers []sip.Header
	for _, b := range bindings {
		contact := b.contact.Clone()
		contact.Params.Add("expires", strconv.Itoa(int(math.Ceil(b.expiry.Sub(now).Seconds()))))
		headers = append(headers, contact)
	}
	if t.request.Contact() == nil {
		t.respond(statusOK, headers...)
		return
	}
	g.queueRegistration(&pendingRegistration{t, headers, change})
}
