package sipgateway

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// liveness schedules the OPTIONS requests that detect a softphone which left its call without a BYE.
type liveness struct {
	probeDue, timeout <-chan time.Time
	// closureCheckDue precedes timeout after evidence of a restart.
	closureCheckDue <-chan time.Time
	// isVerifying is set from evidence of a restart until the softphone's next message.
	isVerifying bool
}

func (l *liveness) recordActivity() {
	*l = liveness{probeDue: time.After(timing.SIPProbeInterval)}
}

// requestVerification leaves a softphone that has only moved one round trip to send its own re-INVITE.
func (l *liveness) requestVerification() {
	if !l.isVerifying {
		l.isVerifying, l.probeDue = true, time.After(sip.T1)
	}
}

func (l *liveness) recordProbe() {
	l.probeDue = time.After(timing.SIPProbeInterval)
	if l.isVerifying {
		l.closureCheckDue = time.After(timing.SIPResponseTimeout)
	}
	if l.timeout == nil {
		l.timeout = time.After(timing.SIPTransactionTimeout)
	}
}

// timerExtension is the option tag of session timers (RFC 4028).
const timerExtension = "timer"

// sessionTimer runs only if the softphone asks for it. The zero value is no timer.
type sessionTimer struct {
	interval           time.Duration
	isGatewayRefresher bool
}

// parseSessionTimer reads the softphone's request or 2xx (RFC 4028, 7.2 and 9).
func parseSessionTimer(message sip.Message) sessionTimer {
	values := listValues(message, "Session-Expires", "x")
	if len(values) == 0 {
		return sessionTimer{}
	}
	fields := strings.Split(values[0], ";")
	interval, isValid := parseSeconds(fields[0])
	if !isValid || interval == 0 {
		return sessionTimer{}
	}
	if _, isResponse := message.(*sip.Response); isResponse {
		return sessionTimer{max(interval, timing.SIPMinSessionInterval), !slices.Contains(fields, "refresher=uas")}
	}
	return sessionTimer{interval, slices.Contains(fields, "refresher=uas") || !supportsTimer(message)}
}

func newMinIntervalHeader(interval time.Duration) sip.Header {
	return sip.NewHeader("Min-SE", fmt.Sprintf("%.0f", interval.Seconds()))
}

// getMinInterval returns the Min-SE of a 422, and zero for any other response.
func getMinInterval(response *sip.Response) time.Duration {
	text, _, _ := strings.Cut(strings.Join(listValues(response, "Min-SE"), ","), ";")
	if interval, isValid := parseSeconds(text); isValid && response.StatusCode == statusIntervalTooSmall.code {
		return interval
	}
	return 0
}

func supportsTimer(message sip.Message) bool {
	return slices.Contains(listValues(message, "Supported", "k", "Require"), timerExtension)
}

// start returns a channel that fires when the gateway must refresh the session, or else end it (RFC 4028, 10).
func (s sessionTimer) start() <-chan time.Time {
	switch {
	case s.interval == 0:
		return nil
	case s.isGatewayRefresher:
		return time.After(s.interval / 2)
	default:
		return time.After(s.interval - min(timing.SIPTransactionTimeout, s.interval/3))
	}
}

// listHeaders returns the headers for the 2xx to request, or for a request of the gateway if that is nil.
func (s sessionTimer) listHeaders(request *sip.Request) []sip.Header {
	if s.interval == 0 {
		return nil
	}
	refresher := "uas"
	if s.isGatewayRefresher == (request == nil) {
		refresher = "uac"
	}
	headers := []sip.Header{sip.NewHeader("Session-Expires", fmt.Sprintf("%.0f;refresher=%s", s.interval.Seconds(), refresher))}
	if request != nil && supportsTimer(request) {
		headers = append(headers, sip.NewHeader("Require", timerExtension))
	}
	return headers
}
