package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/config/safetext"
)

// A description is shown only in part, so that it cannot scroll the caller's identity off the screen or
// wrap into what looks like a line of the console.
const (
	maxDescriptionLineCount = 12
	maxDescriptionLineWidth = 72
)

// formatEvent returns the text for a person, or the empty string if the event needs none. Text from
// outside the program passes through safetext.
func formatEvent(e *event) string {
	switch e.Event {
	case eventStarted:
		return fmt.Sprintf("Your address is %s\nType \"help\" for the commands.", e.Address)
	case eventStatus:
		text := formatStatus(e)
		if e.IsUnlisted && e.State == string(client.StateOnline) {
			text += " The portals are unlisted ones."
		}
		if e.IsLinkTooSlow {
			text += " The connection is too slow, so calls may fail."
		}
		if e.IsSubscriptionGone {
			text += " The push service has ended your subscription, so subscribe again before you suspend."
		}
		if e.IsTraceable {
			text += " On this connection, a caller who seizes your portal within 5 minutes can find your address."
		}
		return text
	case eventExpiring:
		return "Your membership is valid only until " + e.Expiry.Format(time.DateOnly) + ". Unless it is renewed automatically, ask the network's operator."
	case eventRenewed:
		return "Your membership was renewed."
	case eventOK:
		return map[string]string{
			"add": "Added.", "remove": "Removed.", "withheld": "Saved.", "callers": "Saved.", "callback": "The hotline will call you back.",
			"block": "Blocked " + formatPeer(e), "unblock": "Unblocked " + formatPeer(e),
			"add-portals": "Added.", "remove-portals": "Removed.",
		}[e.Command]
	case eventError:
		return "Error: " + safetext.Escape(e.Message)
	case eventCalling:
		return "Calling " + formatPeer(e)
	case eventRinging:
		return "Ringing."
	case eventIncoming:
		return formatIncomingCall(e)
	case eventQueue:
		return formatQueueStatus(e)
	case eventOperator:
		return formatOperatorStatus(e)
	case eventMissed:
		return formatMissedCall(e)
	case eventDropped:
		return fmt.Sprintf("Missed calls that the network had no room to keep: %d.", e.Count)
	case eventVAPIDKey:
		return e.Key
	case eventConnected:
		return "Connected." + formatDescription(e)
	case eventUpdated:
		return "Session updated." + formatDescription(e)
	case eventSilent:
		return "The other phone does not respond. The call stays up until you hang up, and others can call you meanwhile."
	case eventResponsive:
		return "The other phone responds again."
	case eventEnded:
		return formatEnd(e)
	case eventAddress:
		return e.QRCode + e.Address.String()
	case eventContacts:
		return strings.TrimSpace(formatBook(e.Book) + "\n" + e.Message)
	case eventScreening:
		return e.Message
	case eventICEServers:
		var lines []string
		for _, server := range e.ICEServers {
			lines = append(lines, fmt.Sprintf("%s  username %s  credential %s", server.URL, server.Username, server.Credential))
		}
		return strings.Join(lines, "\n")
	case eventHelp:
		var lines []string
		for _, command := range e.Commands {
			lines = append(lines, fmt.Sprintf("  %-24s %s", command.Name+" "+command.Arguments, command.Summary))
		}
		return strings.Join(lines, "\n")
	default:
		return ""
	}
}

func formatIncomingCall(e *event) string {
	if e.IsCallback {
		return fmt.Sprintf("\aCallback from the hotline %s\nType \"answer\" to reach an operator, or \"reject\" to withdraw your request.", formatPeer(e))
	}
	kind := "Incoming"
	if !e.Hotline.IsZero() {
		kind = "Hotline"
	}
	return fmt.Sprintf("\a%s call from %s%s\nType \"answer\", \"reject\" or \"block\".", kind, formatPeer(e), formatDescription(e))
}

func formatMissedCall(e *event) string {
	text := fmt.Sprintf("Missed call from %s\n  at %s", formatPeer(e), e.Time.Local().Format("2006-01-02 15:04"))
	if e.State == string(client.ReportUnconfirmed) {
		text += "; it may have rung before a restart, or on another device"
	}
	return text
}

func formatStatus(e *event) string {
	switch {
	case e.Message == client.ErrDeviceIDLost.Error():
		return "Offline: an earlier release erased this profile's device ID, so the network takes it for another device. Type \"login\" once."
	case e.Reason == "superseded":
		return "Offline: another device holds your identity. Type \"login\" to move it to this one."
	case e.Cut == client.CutFromOwnHome && e.Home != "":
		return fmt.Sprintf("Your home, %s, is cut off from where you are, so you cannot call or be called. Still trying.", safetext.Escape(e.Home))
	case e.Cut == client.CutFromOwnHome, e.Message == client.ErrRegionIsolated.Error():
		return "Portals answer, but their region is cut off from the rest of the network. Still trying."
	case e.Message == client.ErrRegionPortalsUnknown.Error():
		return "This phone knows no valid portal of the region that you chose. Install a bootstrap file that lists that region, or choose another one."
	case e.Message == client.ErrBootstrapPortalsUnreachable.Error():
		return "This phone knows only the bootstrap file's portals of the region that you chose, and none answers. " +
			"If the connection works, install a file with other portals of that region. Still trying."
	case e.Reason == "unknown_home":
		return "The network no longer has your regional home, so you cannot call or be called. Ask your organization for a new invitation."
	case e.Reason == "unreachable":
		return "No portal answers, over UDP or WebSocket: the connection is down, or the network runs another protocol version. Still trying."
	case e.Message != "":
		return "Offline: " + safetext.Escape(e.Message)
	case e.Cut == client.CutFromOtherHomes:
		return fmt.Sprintf("Online through %s (%s), which is cut off: you reach only the members of this home who are in the region.", safetext.Escape(e.Region), e.Transport)
	case e.State == string(client.StateOnline):
		return fmt.Sprintf("Online through %s (%s).", safetext.Escape(e.Region), e.Transport)
	default:
		return map[client.State]string{
			client.StateOffline: "Offline.", client.StateLoggingIn: "Logging in.",
			client.StateReconnecting: "Reconnecting.", client.StateLoggingOut: "Logging out.",
			client.StateSuspending: "Suspending.", client.StateSuspended: "Suspended. On a push message, type \"resume\" or start the phone again.",
		}[client.State(e.State)]
	}
}

// formatPeer puts a certified name last and in quotes, because its owner chose it: it must not pass for
// a contact or an address.
func formatPeer(e *event) string {
	switch {
	case e.IsWithheld:
		return "a member who withholds the caller ID"
	case e.Contact != "":
		return safetext.Escape(e.Contact)
	case e.DisplayName != "":
		return fmt.Sprintf("%s\n  not a contact, certified name %s", e.Address, safetext.Quote(e.DisplayName))
	default:
		return e.Address.String()
	}
}

func formatDescription(e *event) string {
	if len(e.BinaryDescription) > 0 {
		return fmt.Sprintf("\n  | (%d bytes of binary data)", len(e.BinaryDescription))
	}
	var text strings.Builder
	for index, line := range slices.Collect(strings.Lines(e.Description)) {
		if index == maxDescriptionLineCount {
			fmt.Fprintf(&text, "\n  | (%d bytes in all)", len(e.Description))
			break
		}
		characters := []rune(safetext.Escape(strings.TrimRight(line, "\r\n")))
		if len(characters) > maxDescriptionLineWidth {
			characters = append(characters[:maxDescriptionLineWidth-1], '…')
		}
		text.WriteString("\n  | " + string(characters))
	}
	return text.String()
}

var endReasonTexts = map[client.Reason]string{
	client.ReasonCancelled:         "cancelled",
	client.ReasonDeclined:          "declined",
	client.ReasonUnsupportedMedia:  "the other phone cannot use this kind of media",
	client.ReasonWithheldRefused:   "the callee accepts no calls without caller ID",
	client.ReasonCalleeBusy:        "busy",
	client.ReasonOverload:          "the network is overloaded; try again later",
	client.ReasonUnavailable:       "a part of the network is down; try again later",
	client.ReasonCrossed:           "you called each other at the same time",
	client.ReasonTimeout:           "no answer",
	client.ReasonHangup:            "you hung up",
	client.ReasonPeerHangup:        "the other party hung up",
	client.ReasonGone:              "the other phone restarted or logged out",
	client.ReasonSuperseded:        "another device took over your identity",
	client.ReasonDenied:            "your membership ended",
	client.ReasonQueueFull:         "the hotline's queue is full" + callbackHint,
	client.ReasonHotlineClosed:     "the hotline is closed" + callbackHint,
	client.ReasonQueueTimeout:      "no operator has answered within an hour" + callbackHint,
	client.ReasonCallbackRequested: "you asked for a callback",
	client.ReasonLoggedOut:         "you logged out",
}

func formatEnd(e *event) string {
	reason := client.Reason(e.Reason)
	if e.Direction == "incoming" && (reason == client.ReasonCancelled || reason == client.ReasonTimeout) {
		return "Missed call."
	}
	if e.IsCutOff {
		return "Call ended: the network is cut between you and the callee; no call passes until that is repaired."
	}
	return fmt.Sprintf("Call ended: %s.", cmp.Or(endReasonTexts[reason], e.Reason))
}

func formatBook(book *contacts.Book) string {
	var lines []string
	for _, contact := range book.Contacts {
		lines = append(lines, fmt.Sprintf("%s  %s", contact.Address, safetext.Escape(contact.Name)))
	}
	if len(lines) == 0 {
		lines = append(lines, "No contacts.")
	}
	for _, address := range book.Blocked {
		lines = append(lines, strings.TrimSpace(fmt.Sprintf("Blocked: %s  %s", address, safetext.Escape(book.FindName(address)))))
	}
	return strings.Join(lines, "\n")
}
