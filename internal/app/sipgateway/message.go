package sipgateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"mime"
	"net/netip"
	"slices"
	"strings"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const descriptionType = "application/sdp"

// status is the status line of a response.
type status struct {
	code   int
	reason string
}

var (
	statusTrying              = status{100, "Trying"}
	statusRinging             = status{180, "Ringing"}
	statusOK                  = status{200, "OK"}
	statusBadRequest          = status{400, "Bad Request"}
	statusUnauthorized        = status{401, "Unauthorized"}
	statusNotFound            = status{404, "Not Found"}
	statusMethodNotAllowed    = status{405, "Method Not Allowed"}
	statusTooLarge            = status{413, "Request Entity Too Large"}
	statusUnsupportedType     = status{415, "Unsupported Media Type"}
	statusUnsupportedScheme   = status{416, "Unsupported URI Scheme"}
	statusBadExtension        = status{420, "Bad Extension"}
	statusIntervalTooSmall    = status{422, "Session Interval Too Small"}
	statusAnonymityDisallowed = status{433, "Anonymity Disallowed"}
	statusUnavailable         = status{480, "Temporarily Unavailable"}
	statusNoSuchCall          = status{481, "Call/Transaction Does Not Exist"}
	statusBusy                = status{486, "Busy Here"}
	statusTerminated          = status{487, "Request Terminated"}
	statusNotAcceptable       = status{488, "Not Acceptable Here"}
	statusRequestPending      = status{491, "Request Pending"}
	statusInternalError       = status{500, "Server Internal Error"}
	statusServiceUnavailable  = status{503, "Service Unavailable"}
	statusServerTimeout       = status{504, "Server Time-out"}
	statusUnsupportedVersion  = status{505, "Version Not Supported"}
	statusDecline             = status{603, "Decline"}
)

// getResultStatus maps the result of an attempt to its final response.
func getResultStatus(result client.Result) status {
	switch {
	case result.Outcome == client.OutcomeConnected:
		return statusOK
	case result.Reason == client.ReasonOverload, result.Reason == client.ReasonUnavailable, result.Reason == client.ReasonDenied, result.Reason == client.ReasonSuperseded,
		result.Reason == client.ReasonLoggedOut, result.Reason == client.ReasonPowerOff:
		return statusServiceUnavailable
	case result.Reason == client.ReasonWithheldRefused:
		return statusAnonymityDisallowed
	case result.Reason == client.ReasonCancelled:
		return statusTerminated
	case result.Reason == client.ReasonUnsupportedMedia:
		return statusNotAcceptable
	case result.Reason == client.ReasonDeclined:
		return statusDecline
	case result.Outcome == client.OutcomeBusy:
		return statusBusy
	default:
		return statusUnavailable
	}
}

// getErrorStatus maps an error to a final response.
func getErrorStatus(err error) status {
	switch {
	case errors.Is(err, errInvalidWildcard), errors.Is(err, errTooManyContacts):
		return statusBadRequest
	case errors.Is(err, errOutOfOrder):
		return statusInternalError
	case errors.Is(err, client.ErrInvalidCallee):
		return statusNotFound
	case errors.Is(err, client.ErrDescriptionTooLarge):
		return statusTooLarge
	case errors.Is(err, client.ErrTooManyCalls):
		return statusBusy
	case errors.Is(err, client.ErrCallEnded):
		return statusTerminated
	case errors.Is(err, client.ErrUpdateRejected), errors.Is(err, client.ErrRevealsAddress):
		return statusNotAcceptable
	case errors.Is(err, client.ErrUpdateCrossed), errors.Is(err, client.ErrUpdatePending), errors.Is(err, client.ErrCallState):
		return statusRequestPending
	case errors.Is(err, client.ErrUpdateTimeout):
		// Unlike 408, this status does not end the dialog.
		return statusServerTimeout
	default:
		return statusServiceUnavailable
	}
}

// isBusyResponse tells a busy softphone from a user who declined. baresip sends 486 for both, with the
// reason phrase "Rejected" for the latter.
func isBusyResponse(response *sip.Response) bool {
	return (response.StatusCode == sip.StatusBusyHere || response.StatusCode == sip.StatusGlobalBusyEverywhere) &&
		!strings.EqualFold(response.Reason, "Rejected")
}

// isMediaRefusal reports whether the softphone cannot use the offer.
func isMediaRefusal(response *sip.Response) bool {
	return slices.Contains([]int{statusUnsupportedType.code, statusNotAcceptable.code, sip.StatusGlobalNotAcceptable}, response.StatusCode)
}

// isRejection reports whether the softphone or its user refused the call. Other failures, such as 404, 480
// and 503, are what a PBX sends for a softphone that is switched off.
func isRejection(response *sip.Response) bool {
	code := response.StatusCode
	return code >= sip.StatusGlobalBusyEverywhere && code != sip.StatusGlobalDoesNotExistAnywhere ||
		slices.Contains([]int{sip.StatusForbidden, statusAnonymityDisallowed.code, statusBusy.code}, code)
}

// isDialogGone follows RFC 3261, 12.2.1.2.
func isDialogGone(response *sip.Response) bool {
	return response.StatusCode == statusNoSuchCall.code || response.StatusCode == sip.StatusRequestTimeout
}

// serverTransaction is a request from the softphone and the means to respond to it. A response that
// cannot be sent is equivalent to a lost one.
type serverTransaction struct {
	endpoint.ServerTransaction
	request *sip.Request
}

func (t serverTransaction) newResponse(status status, headers ...sip.Header) *sip.Response {
	response := sip.NewResponseFromRequest(t.request, status.code, status.reason, nil)
	for _, header := range headers {
		response.AppendHeader(header)
	}
	return response
}

func (t serverTransaction) respond(status status, headers ...sip.Header) {
	_ = t.Respond(t.newResponse(status, headers...))
}

// respondStatelessly keeps no transaction, so that unauthenticated requests cost no memory (RFC 3261,
// 26.3.2.4). An ACK gets no response.
func (t serverTransaction) respondStatelessly(status status, headers ...sip.Header) {
	if !t.request.IsAck() {
		t.respond(status, headers...)
		t.Terminate()
	}
}

func (t serverTransaction) respondError(err error) {
	t.respond(getErrorStatus(err), newWarningHeader(err.Error()))
}

// respondWithCapabilities handles OPTIONS, and the methods that the gateway does not have.
func (t serverTransaction) respondWithCapabilities() {
	status := statusMethodNotAllowed
	if t.request.Method == sip.OPTIONS {
		status = statusOK
	}
	t.respond(status, listCapabilities()...)
}

// respondInEarlyDialog defers a new offer, because the first one has no answer yet (RFC 3311, 5.2).
func (t serverTransaction) respondInEarlyDialog(contact sip.Header) {
	switch method := t.request.Method; {
	case method == sip.ACK:
	case method == sip.BYE:
		t.respond(statusOK)
	case method == sip.UPDATE && len(t.request.Body()) == 0:
		t.respond(statusOK, contact)
	case method == sip.UPDATE || method == sip.INVITE:
		t.respond(statusInternalError, newRetryAfterHeader())
	default:
		t.respondWithCapabilities()
	}
}

// checkExtensions reports whether the gateway has all extensions that the request requires, and responds if not.
func (t serverTransaction) checkExtensions() bool {
	unsupported := slices.DeleteFunc(listValues(t.request, "Require"), func(name string) bool { return name == timerExtension })
	if len(unsupported) > 0 {
		t.respond(statusBadExtension, sip.NewHeader("Unsupported", strings.Join(unsupported, ", ")))
	}
	return len(unsupported) == 0
}

// checkSessionRequest reports whether the gateway can carry an INVITE or UPDATE, and responds if not.
func (t serverTransaction) checkSessionRequest() bool {
	switch err, interval := checkDescriptionSize(t.request.Body()), parseSessionTimer(t.request).interval; {
	case !t.checkExtensions():
	case len(t.request.Body()) > 0 && getDescription(t.request) == nil:
		t.respond(statusUnsupportedType, listCapabilities(sip.NewHeader("Accept-Encoding", "identity"))...)
	case err != nil:
		t.respondError(err)
	case interval > 0 && interval < timing.SIPMinSessionInterval:
		t.respond(statusIntervalTooSmall, newMinIntervalHeader(timing.SIPMinSessionInterval))
	default:
		return true
	}
	return false
}

func checkDescriptionSize(description []byte) error {
	if len(description) > client.MaxDescriptionSize {
		return fmt.Errorf("%w: it has %d bytes, and the limit is %d", client.ErrDescriptionTooLarge, len(description), client.MaxDescriptionSize)
	}
	return nil
}

// getDescription returns the session description of message, and nil for every other body. A multipart
// one may hold the user's location (RFC 6442).
func getDescription(message sip.Message) []byte {
	mediaType, _, err := mime.ParseMediaType(strings.Join(listValues(message, "Content-Type"), ","))
	isEncoded := slices.ContainsFunc(listValues(message, "Content-Encoding", "e"), func(name string) bool { return name != "identity" })
	if err != nil || mediaType != descriptionType || isEncoded {
		return nil
	}
	return message.Body()
}

func setDescription(message sip.Message, description []byte) {
	if len(description) > 0 {
		message.AppendHeader(sip.NewHeader("Content-Type", descriptionType))
	}
	message.SetBody(description)
}

// escapeText makes text safe between the quotes of a header, which sipgo does not do.
func escapeText(text string) string {
	quoted := safetext.Quote(safetext.Escape(text))
	return quoted[1 : len(quoted)-1]
}

func newWarningHeader(text string) sip.Header {
	return sip.NewHeader("Warning", `399 mist "`+escapeText(text)+`"`)
}

// newRetryAfterHeader follows RFC 3261, 14.2.
func newRetryAfterHeader() sip.Header {
	return sip.NewHeader("Retry-After", fmt.Sprintf("%.0f", rand.N(timing.SIPMaxRetryAfter).Seconds()))
}

// listCapabilities returns headers, followed by those that say what the gateway supports.
func listCapabilities(headers ...sip.Header) []sip.Header {
	return append(headers, sip.NewHeader("Allow", "INVITE, ACK, CANCEL, BYE, UPDATE, OPTIONS, REGISTER"),
		sip.NewHeader("Accept", descriptionType), sip.NewHeader("Supported", timerExtension))
}

func newURI(user string, address netip.AddrPort) sip.Uri {
	return sip.Uri{Scheme: "sip", User: user, Host: address.Addr().String(), Port: int(address.Port())}
}
