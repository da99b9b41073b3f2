package sipgateway

import (
	"math"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
)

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
	const cause = "the gateway has restarted"
	for _, stored := range g.interruptedCalls.Dialogs {
		d := g.restoreDialog(&stored, math.MaxInt32-1) // The BYE has the highest CSeq number, since the last one is unknown.
		g.endpoint.SendRequest(d.newRequest(sip.BYE, nil, newWarningHeader(cause)), d.flow, ignoreResponse)
	}
	for _, stored := range g.interruptedCalls.Invites {
		d := g.restoreDialog(&stored.storedDialog, stored.Sequence)
		if stored.Branch != "" {
			request := d.newRequest(sip.CANCEL, nil, newWarningHeader(cause))
			request.Via().Params.Add("branch", stored.Branch)
			g.endpoint.SendRequest(request, d.flow, ignoreResponse)
			continue
		}
		response := sip.NewResponse(statusTerminated.code, statusTerminated.reason)
		for _, via := range stored.Vias {
			response.AppendHeader(sip.NewHeader("Via", via))
		}
		for _, header := range []sip.Header{
			new(d.remote.AsFrom()), new(d.local.AsTo()), &d.callID, &sip.CSeqHeader{SeqNo: stored.Sequence, MethodName: sip.INVITE}, newWarningHeader(cause),
		} {
			response.AppendHeader(header)
		}
		response.SetBody(nil)
		g.endpoint.SendMessage(response, d.flow)
	}
}
