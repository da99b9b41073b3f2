package sipgateway

import (
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// pendingRegistration is a REGISTER that is in effect, and whose 200 waits until the state file has it.
type pendingRegistration struct {
	transaction serverTransaction
	headers     []sip.Header
	// change has no binding if there is nothing left to report to the calls.
	change softphoneChange
}

// queueRegistration keeps the disk out of the goroutines that read SIP messages. It requires g.requestMutex.
//
// The response precedes any request to a new contact, unless the save takes longer than timing.SIPResponseTimeout: a
// call must follow its softphone to a new address while the disk stalls.
func (g *Gateway) queueRegistration(registration *pendingRegistration) {
	g.pendingRegistrations = append(g.pendingRegistrations, registration)
	trySend(g.bindingsChanged, struct{}{})
	time.AfterFunc(timing.SIPResponseTimeout, func() {
		g.requestMutex.Lock()
		defer g.requestMutex.Unlock()
		g.reportRegistrations(slices.Index(g.pendingRegistrations, registration) + 1)
	})
}

// reportRegistrations reports the changes of the oldest count registrations, in order and once. It requires g.requestMutex.
func (g *Gateway) reportRegistrations(count int) {
	for _, registration := range g.pendingRegistrations[:count] {
		if registration.change.binding != nil {
			g.calls.reportChange(registration.change)
			registration.change = softphoneChange{}
		}
	}
}

func (g *Gateway) countPendingRegistrations() int {
	g.requestMutex.Lock()
	defer g.requestMutex.Unlock()
	return len(g.pendingRegistrations)
}

// confirmRegistrations responds to the oldest count registrations.
func (g *Gateway) confirmRegistrations(count int) {
	g.requestMutex.Lock()
	defer g.requestMutex.Unlock()
	for _, registration := range g.pendingRegistrations[:count] {
		registration.transaction.respond(statusOK, registration.headers...)
	}
	if count > 0 {
		trySend(g.registrationConfirmed, struct{}{})
	}
	g.reportRegistrations(count)
	g.pendingRegistrations = slices.Delete(g.pendingRegistrations, 0, count)
}
