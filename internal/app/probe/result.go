package probe

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/config/safetext"
)

// cause is the step at which a call failed. A phone learns no more than that; the routers export the rest.
type cause string

const (
	causeNoPortal       cause = "no_portal"
	causeNoRegistration cause = "no_registration"
	causeNoRing         cause = "no_ring"
	causeNoAnswer       cause = "no_answer"
	causeOverload       cause = "overload"
	causeDenied         cause = "denied"
	causeSuperseded     cause = "superseded"
	causeNoIdentity     cause = "no_identity"
)

var causeDetails = map[cause]string{
	causeNoPortal:       "no portal answers, or none reaches a spine",
	causeNoRegistration: "no lighthouse acknowledged the login",
	causeNoRing:         "both phones logged in, but the callee did not ring",
	causeNoAnswer:       "the callee rang, but the call did not connect",
	causeOverload:       "the network refused the call",
	causeDenied:         "the membership has expired or is revoked; run `mist authority issue-probe` again",
	causeSuperseded:     "another probe uses the same credentials",
	causeNoIdentity:     "the credentials predate the slot map or the home; run `mist authority issue-probe` again",
}

type state string

const (
	stateOK     state = "ok"
	stateFailed state = "failed"
	// stateUnknown means that no call through the group connected, but that the fault may be elsewhere.
	stateUnknown state = "unknown"
)

type groupResult struct {
	group
	state     state
	cause     cause
	ringDelay time.Duration
}

// Result is the outcome of one round.
type Result struct {
	groups []groupResult
	// pathFailures are the calls that failed although each of their groups works.
	pathFailures              []testCall
	callCount, connectedCount int
	endpointFailures          []reachability.Failure
	directoryErr              error
	endTime                   time.Time
}

// IsHealthy reports whether every group was tested, every call connected, and every endpoint works.
func (r *Result) IsHealthy() bool {
	return r.directoryErr == nil && r.connectedCount == r.callCount && len(r.endpointFailures) == 0 &&
		!slices.ContainsFunc(r.groups, func(g groupResult) bool { return g.state != stateOK })
}

// WriteTable writes a row for each group, and then the other failures.
func (r *Result) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "KIND\tGROUP\tSTATE\tDETAIL")
	for _, g := range r.groups {
		detail := fmt.Sprintf("%s: %s", g.cause, causeDetails[g.cause])
		if g.state == stateOK {
			detail = fmt.Sprintf("rang in %d ms", g.ringDelay.Milliseconds())
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", g.kind, safetext.Escape(g.name), g.state, detail)
	}
	fmt.Fprintf(table, "\n%d of %d calls connected.\n", r.connectedCount, r.callCount)
	for _, call := range r.pathFailures {
		fmt.Fprintln(table, safetext.Escape(fmt.Sprintf("A call from %s to %s failed, although each group works: %s.", call.caller, call.callee, call.cause)))
	}
	for _, failure := range r.endpointFailures {
		fmt.Fprintln(table, safetext.Escape(failure.String()))
	}
	if r.directoryErr != nil {
		fmt.Fprintf(table, "No portal of the bootstrap file supplied the directory: %v.\n", r.directoryErr)
	}
	return table.Flush()
}
