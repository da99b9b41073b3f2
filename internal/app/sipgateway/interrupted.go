package sipgateway

import (
	"math"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
)

const restartWarning = "the gateway has restarted"

// storedCall suffices to end the SIP side of calls after a crash. It does not name a peer, so the messages
// that end them have an anonymous URI in its place. Receivers match them by tags and branches.
type storedCall struct {
	Dialogs []storedDialog `json:"dialogs"`
	Invites []storedInvite `json:"invites,omitempty"`
}

type storedDialog struct {
	Flow      endpoint.Flow `json:"flow"`
	Target    storedURI     `json:"target"`
	Routes    []storedURI   `json:"routes"`
	CallID    string        `json:"call_id"`
	LocalTag  string        `json:"local_tag"`
	RemoteTag string        `json:"remote_tag"`
}

// storedInvite is an initial INVITE without a final response.
type storedInvite struct {
	storedDialog
	Sequence uint32 `json:"cseq"`
	// Branch is set for an INVITE of the gateway, and Vias for one of the softphone.
	Branch string   `json:"branch,omitempty"`
	Vias   []string `json:"vias,omitempty"`
	// IsOfferless and EarlyDialog describe an INVITE of the gateway, which the softphone may accept after the crash.
	IsOfferless bool          `json:"offerless,omitempty"`
	EarlyDialog *storedDialog `json:"early_dialog,omitempty"`
}

func newStoredDialog(d *dialog) storedDialog {
	stored := storedDialog{d.flow, storedURI{Address: d.target}, nil, d.callID.Value(), getTag(d.local.Params), getTag(d.remote.Params)}
	for _, route := range d.routes {
		stored.Routes = append(stored.Routes, storedURI{Address: route})
	}
	return stored
}

// newStoredAttempt describes the softphone's invite, which has created the early dialog d.
func newStoredAttempt(d *dialog, invite *sip.Request) storedCall {
	stored := storedInvite{storedDialog: newStoredDialog(d), Sequence: invite.CSeq().SeqNo}
	for _, via := range invite.GetHeaders("Via") {
		stored.Vias = append(stored.Vias, via.Value())
	}
	return storedCall{Invites: []storedInvite{stored}}
}

func (g *Gateway) restoreDialog(stored *storedDialog, localSequence uint32) *dialog {
	d := &dialog{
		localAddress: g.address, flow: stored.Flow, target: stored.Target.Address, callID: sip.CallIDHeader(stored.CallID),
		local: sip.FromHeader{Address: newURI(anonymousUser, g.address)}, remote: sip.ToHeader{Address: stored.Target.Address},
		localSequence: localSequence,
	}
	d.local.Params.Add("tag", stored.LocalTag)
	if stored.RemoteTag != "" {
		d.remote.Params.Add("tag", stored.RemoteTag)
	}
	for _, route := range stored.Routes {
		d.routes = append(d.routes, route.Address)
	}
	return d
}

// endInterruptedCalls sends BYE for a dialog, CANCEL for the gateway's INVITE, and 487 for the softphone's.
func (g *Gateway) endInterruptedCalls() {
	for _, stored := range g.interruptedCalls.Dialogs {
		g.endStoredDialog(&stored)
	}
	for _, stored := range g.interruptedCalls.Invites {
		if stored.Branch != "" {
			g.cancelStoredInvite(&stored)
			continue
		}
		d := g.restoreDialog(&stored.storedDialog, stored.Sequence)
		response := sip.NewResponse(statusTerminated.code, statusTerminated.reason)
		for _, via := range stored.Vias {
			response.AppendHeader(sip.NewHeader("Via", via))
		}
		for _, header := range []sip.Header{
			new(d.remote.AsFrom()), new(d.local.AsTo()), &d.callID, &sip.CSeqHeader{SeqNo: stored.Sequence, MethodName: sip.INVITE}, newWarningHeader(restartWarning),
		} {
			response.AppendHeader(header)
		}
		response.SetBody(nil)
		g.endpoint.SendMessage(response, d.flow)
	}
}

func (g *Gateway) endStoredDialog(stored *storedDialog) {
	d := g.restoreDialog(stored, math.MaxInt32-1) // The BYE has the highest CSeq number, since the last one is unknown.
	g.endpoint.SendRequest(d.newRequest(sip.BYE, nil, newWarningHeader(restartWarning)), d.flow, ignoreResponse)
}

// cancelStoredInvite also ends the call of a softphone that has answered meanwhile, on which CANCEL has no effect.
// The early dialog gets a BYE at once (RFC 3261, 15), because a 2xx on a closed TCP connection may never arrive.
func (g *Gateway) cancelStoredInvite(stored *storedInvite) {
	d := g.restoreDialog(&stored.storedDialog, stored.Sequence-1)
	invite, cancel := d.newRequest(sip.INVITE, nil), d.newRequest(sip.CANCEL, nil, newWarningHeader(restartWarning))
	invite.Via().Params.Add("branch", stored.Branch)
	cancel.Via().Params.Add("branch", stored.Branch)
	i := &clientInvite{
		endpoint: g.endpoint, isInitial: true, hasOffer: !stored.IsOfferless, dialog: *d,
		abandoned: make(chan struct{}), acknowledgments: map[string]*sip.Request{},
	}
	i.transaction = g.endpoint.ResumeRequest(invite, d.flow, func(response *sip.Response) {
		if response != nil {
			i.handleResponse(response)
		}
	})
	i.abandon(false)
	g.endpoint.SendRequest(cancel, d.flow, ignoreResponse)
	if stored.EarlyDialog != nil {
		g.endStoredDialog(stored.EarlyDialog)
	}
}
