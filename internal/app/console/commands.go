package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Command describes one command of the console.
type Command struct {
	Name      string `json:"name"`
	Arguments string `json:"arguments,omitempty"`
	Summary   string `json:"summary"`
	// IsOffline means that the command needs no running phone.
	IsOffline bool `json:"-"`

	// parseArguments fills request from the rest of a typed line. It is nil if there may be none.
	parseArguments func(request *request, arguments string)
	run            func(*session, context.Context, *request) error
}

// ListCommands returns every command, in the order of the help text.
func ListCommands() []Command {
	return []Command{
		{"call", "[--withhold] PEER", "Call a contact or an address, optionally without caller ID", false, parseCall, (*session).placeCall},
		{"answer", "[DESCRIPTION]", "Answer the ringing call", false, parseDescription, (*session).answerCall},
		{"reject", "", "Decline the ringing call", false, nil, (*session).rejectCall},
		{"cancel", "", "Abandon the call that you are placing", false, nil, (*session).cancelCall},
		{"hangup", "", "End the call, in any state", false, nil, (*session).hangUpCall},
		{"update", "DESCRIPTION", "Send a new session description in the call", false, parseDescription, (*session).updateCall},
		{"callback", "[HOTLINE]", "Ask a hotline, by default the last one called, to call you back; it learns your address", false, parsePeer, (*session).requestCallback},
		{"sign-in", "[HOTLINE]", "Take the calls of a hotline that lists you as an operator", false, parsePeer, (*session).setOperatorState},
		{"pause", "", "Take no calls of the hotline until the next sign-in", false, nil, (*session).setOperatorState},
		{"sign-out", "", "Stop working as an operator", false, nil, (*session).setOperatorState},
		{"ice-servers", "", "Show a TURN server and credentials for the media of one call", false, nil, (*session).showICEServers},
		{"address", "", "Show your address", true, nil, (*session).showAddress},
		{"qr", "", "Show your address as a QR code", true, nil, (*session).showQRCode},
		{"contacts", "", "List contacts and blocked addresses", true, nil, (*session).listContacts},
		{"add", "NAME ADDRESS", "Add a contact", true, parseContact, (*session).addContact},
		{"remove", "NAME", "Remove a contact", true, func(r *request, text string) { r.Name = text }, (*session).removeContact},
		{"block", "[PEER]", "Ignore calls from a contact, an address or the last caller", true, parsePeer, (*session).setBlocked},
		{"unblock", "PEER", "Accept calls from a blocked contact or address again", true, parsePeer, (*session).setBlocked},
		{"withheld", "accept|refuse", "Let calls without caller ID ring, or ignore them", true, parsePolicy, (*session).setWithheldPolicy},
		{"callers", "anyone|contacts", "Let anyone ring, or ignore all but your contacts", true, parsePolicy, (*session).setCallerPolicy},
		{"status", "", "Show the state of the connection", false, nil, (*session).showStatus},
		{"roam", "[REGION]", "Move to fresh portals, of the named or else the nearest region", false, func(r *request, text string) { r.Region = text }, (*session).changeNetwork},
		{"add-portals", "LINK", "Store a portal link, for when the listed portals are blocked", true, func(r *request, text string) { r.Link = text }, (*session).addPortalLink},
		{"remove-portals", "", "Delete all portal links", true, nil, (*session).removePortalLinks},
		{"login", "", "Move your identity to this device", false, nil, (*session).logIn},
		{"logout", "", "Remove your registration from the network", false, nil, (*session).logOut},
		{"suspend", "URL P256DH AUTH", "Send nothing, and let calls push to this Web Push subscription", false, parseSubscription, (*session).suspendPhone},
		{"resume", "", "Wake the phone, as starting it does", false, nil, (*session).resumePhone},
		{"vapid-key", "", "Show the network's key for a Web Push subscription", false, nil, (*session).showVAPIDKey},
		{"help", "", "List the commands", false, nil, (*session).showHelp},
		{"quit", "", "Hang up and exit, without logging out", false, nil, (*session).quit},
	}
}

func findCommand(name string) (Command, error) {
	commands := ListCommands()
	index := slices.IndexFunc(commands, func(command Command) bool { return command.Name == name })
	if index < 0 {
		return Command{}, fmt.Errorf("unknown command %s; \"help\" lists the commands", safetext.Quote(name))
	}
	return commands[index], nil
}

// RunOffline runs one typed command that needs no phone.
func RunOffline(ctx context.Context, config Config, line string) error {
	request, err := parseText(line)
	if err != nil {
		return err
	}
	return (&session{Config: config}).runRequest(ctx, request)
}

func (s *session) showAddress(context.Context, *request) error {
	s.emit(&event{Event: eventAddress, Address: s.Profile.GetAddress()})
	return nil
}

func (s *session) showQRCode(context.Context, *request) error {
	code, err := renderQRCode(s.Profile.GetAddress(), s.HasColor && !s.IsJSON)
	if err == nil {
		s.emit(&event{Event: eventAddress, Address: s.Profile.GetAddress(), QRCode: code})
	}
	return err
}

func (s *session) listContacts(context.Context, *request) error {
	book := s.Contacts.GetBook()
	s.emit(&event{Event: eventContacts, Book: book, Message: book.DescribePolicy()})
	return nil
}

func (s *session) addContact(_ context.Context, request *request) error {
	if request.Name == "" {
		return errors.New("add needs a name and an address")
	}
	address, err := client.ParseAddress(request.Address)
	if err != nil {
		return err
	}
	return s.Contacts.Edit(func(book *contacts.Book) error { return book.Add(request.Name, address) })
}

func (s *session) removeContact(_ context.Context, request *request) error {
	return s.Contacts.Edit(func(book *contacts.Book) error { return book.Remove(request.Name) })
}

// getLastCaller prefers the caller of a call in progress to one who was missed since.
func (s *session) getLastCaller() client.Peer {
	for _, call := range slices.Backward(s.calls) {
		if call.isIncoming {
			return call.GetPeer()
		}
	}
	return s.lastCaller
}

func (s *session) setBlocked(_ context.Context, request *request) error {
	isBlocked := request.Command == "block"
	if caller := s.getLastCaller(); request.Peer == "" && isBlocked {
		if caller.IsWithheld {
			return errors.New("the last caller withheld the caller ID; \"withheld refuse\" ignores all such calls")
		}
		if !caller.Address.IsZero() {
			request.Peer = caller.Address.String()
		}
	}
	address, err := s.resolvePeer(request)
	if err != nil {
		return err
	}
	if err := s.Contacts.Edit(func(book *contacts.Book) error { return book.SetBlocked(address, isBlocked) }); err != nil {
		return err
	}
	request.resolvedPeer = address
	for _, call := range s.calls {
		if isBlocked && call.GetPeer().Address.HasSameKey(address) {
			call.endNow()
		}
	}
	s.reportPolicy()
	return nil
}

func (s *session) resolvePeer(request *request) (client.Address, error) {
	if request.Peer == "" {
		return client.Address{}, fmt.Errorf("%s needs a peer: the name of a contact, or an address", request.Command)
	}
	return s.Contacts.GetBook().Resolve(request.Peer)
}

func (s *session) setWithheldPolicy(_ context.Context, request *request) error {
	return s.setPolicy(request, "accept", "refuse", func(book *contacts.Book, isRestricted bool) {
		book.AcceptWithheld, book.RefuseWithheld = !isRestricted, isRestricted
	})
}

func (s *session) setCallerPolicy(_ context.Context, request *request) error {
	return s.setPolicy(request, "anyone", "contacts", func(book *contacts.Book, isRestricted bool) { book.ContactsOnly = isRestricted })
}

// setPolicy applies request.Policy, which must be either permissive or restrictive.
func (s *session) setPolicy(request *request, permissive, restrictive string, apply func(book *contacts.Book, isRestricted bool)) error {
	policy := strings.ToLower(request.Policy)
	if policy != permissive && policy != restrictive {
		return fmt.Errorf("policy is %s, expected %q or %q", safetext.Quote(request.Policy), permissive, restrictive)
	}
	err := s.Contacts.Edit(func(book *contacts.Book) error {
		apply(book, policy == restrictive)
		return nil
	})
	if err == nil {
		s.reportPolicy()
	}
	return err
}

// reportPolicy tells the user which calls are ignored, since an ignored call itself causes no event.
func (s *session) reportPolicy() {
	book := s.Contacts.GetBook()
	s.emit(&event{
		Event: eventScreening, IgnoresWithheld: book.IgnoresWithheld(), IsContactsOnly: book.ContactsOnly,
		Message: cmp.Or(book.DescribePolicy(), "Every call rings."),
	})
}

func (s *session) showStatus(context.Context, *request) error {
	s.emit(newStatusEvent(s.status))
	return nil
}

func (s *session) changeNetwork(_ context.Context, request *request) error {
	if err := s.Phone.SetRegion(request.Region); err != nil {
		return err
	}
	s.reportStatus()
	return nil
}

func (s *session) logIn(ctx context.Context, request *request) error {
	return s.startLogin(ctx, request, true)
}

func (s *session) logOut(ctx context.Context, request *request) error {
	return s.runWithPausedInput(request, func() error { return LogOut(ctx, s.Phone) })
}

// LogOut logs out, and gives up after timing.LogoutTimeout.
func LogOut(ctx context.Context, phone *client.Phone) error {
	ctx, cancel := context.WithTimeout(ctx, timing.LogoutTimeout)
	defer cancel()
	err := phone.Logout(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the network has not acknowledged the logout after %s", timing.LogoutTimeout)
	}
	return err
}

func (s *session) showHelp(context.Context, *request) error {
	s.emit(&event{Event: eventHelp, Commands: ListCommands()})
	return nil
}

func (s *session) quit(context.Context, *request) error {
	s.isQuitting = true
	return nil
}

func (s *session) showICEServers(ctx context.Context, request *request) error {
	report := &event{Event: eventICEServers}
	request.handleSuccess = func() { s.emit(report) }
	return s.runInBackground(request, func() (err error) {
		ctx, cancel := context.WithTimeout(ctx, timing.TURNSetupTimeout)
		defer cancel()
		report.ICEServers, err = s.Phone.GetICEServers(ctx)
		return err
	})
}
