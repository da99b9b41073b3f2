package calls

import (
	"slices"

	"github.com/vanterra/mist/internal/core/erasable"
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxWaitingRequests exceeds the changes that a registry accepts before it commits one. The sender of a further request gets
// its answer with a retransmission.
const maxWaitingRequests = 1 << 15

// Request is a claim, rejection, inbox request or suspension from the phone that holds Tenure of Identity.
type Request struct {
	signaling.Submission
	Identity identity.ID
	Tenure   uint64
	// Route and Flags are those of the frame.
	Route registry.Route
	Flags wire.Flags
	// receipt is set in place of the others for a final message to Identity, whose Kind is signaling.KindInCall.
	receipt Receipt
}

// requestKey has a zero callID for inbox requests and suspensions, of which only the latest is answered.
type requestKey struct {
	identity identity.ID
	kind     signaling.Kind
	callID   signaling.CallID
}

func (r *Request) getKey() requestKey { return requestKey{r.Identity, r.Kind, r.CallID} }

type waitingRequest struct {
	timer.Timer
	Request
}

// requestTable holds the requests that wait for a commit.
type requestTable struct {
	byKey  erasable.Map[requestKey, *waitingRequest]
	timers timer.Queue[*waitingRequest]
}

func (t *requestTable) add(now clock.Time, request *Request) {
	if t.byKey.Len() < maxWaitingRequests {
		waiting := &waitingRequest{Request: *request}
		waiting.Body = slices.Clone(request.Body)
		t.byKey.Set(request.getKey(), waiting)
		t.timers.Set(waiting, timer.RoundUp(now.Add(timing.CoreLifetime)))
	}
}

func (t *requestTable) remove(waiting *waitingRequest) {
	t.timers.Stop(waiting)
	t.byKey.Delete(waiting.getKey())
	clear(waiting.Body)
	*waiting = waitingRequest{}
}

func (t *requestTable) removeKey(key requestKey) {
	if waiting := t.byKey.Get(key); waiting != nil {
		t.remove(waiting)
	}
}

// removeExpired returns when it must run again.
func (t *requestTable) removeExpired(now clock.Time) clock.Time {
	for waiting := range t.timers.IterateDue(now) {
		t.remove(waiting)
	}
	return t.timers.GetNextTime()
}

// answerOrWait must follow the proposals of request.
func (l *Leader) answerOrWait(now clock.Time, request *Request) {
	l.requests.removeKey(request.getKey())
	if !l.answerRequest(now, request) {
		l.requests.add(now, request)
	}
}

// answerRequest reports false if request must wait for a commit.
func (l *Leader) answerRequest(now clock.Time, request *Request) bool {
	binding, _ := l.Replica.Lookup(&request.Identity)
	switch {
	case binding.Tenure != request.Tenure:
		return true // Its retransmission is refused as superseded.
	case request.Kind == signaling.KindClaim:
		return l.answerClaim(now, request)
	case request.Kind == signaling.KindRejection:
		return l.answerRejection(now, request)
	case l.hasUncommittedChange(now, request):
		return false
	case request.Kind == signaling.KindSuspension:
		reply := signaling.Delivery{
			Kind: signaling.KindSuspension, Version: request.Version, Token: binding.PushToken.GetStatus(), HasRecords: l.HasRecords(now, &request.Identity, 0),
		}
		l.Downlink.SendDelivery(&request.Route, &reply, downlink.NewCallFraming(now, request.Flags))
	default:
		l.answerInboxRequest(now, request, &binding)
	}
	return true
}
