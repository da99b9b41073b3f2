// Package console is the user interface of `mist phone`: a command line for a person, and JSON Lines
// for a script. Both have the same commands and events.
package console

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
)

// Config configures a session.
type Config struct {
	Profile  *client.Profile
	Contacts *contacts.Store
	// Phone is nil if only the commands that need no network will run. It must have client.Options.DeferAcknowledgment.
	Phone *client.Phone
	// Takeover makes the first login displace another device.
	Takeover bool
	// Description is the session description of calls and answers that name none.
	Description string
	// IsJSON selects JSON Lines for input and output.
	IsJSON bool
	// HasColor permits the terminal colors that give a QR code the right contrast.
	HasColor bool
	Output   io.Writer
}

// session is the state of the console. Only the goroutine of Run uses it.
type session struct {
	Config
	// status is the last one reported.
	status client.Status
	// calls holds the calls in progress, oldest first. A call can start only while the others are silent.
	calls       []*trackedCall
	callNotices chan callNotice
	callCount   int
	// lastCaller is the peer of the last incoming or missed call.
	lastCaller client.Peer
	// lastCallee is the peer of the last outgoing call, unless that withheld the caller ID.
	lastCallee client.Address

	// results carries the replies of commands that wait for the network.
	results    chan result
	goroutines sync.WaitGroup
	// pendingCount is the number of those commands. isInputPaused is set during a login, logout or suspension.
	pendingCount  int
	isInputPaused bool
	// pausingRequest is the latest such command, or nil for the first login. The result of an earlier one does not end its pause.
	pausingRequest *request
	// hasOwnTimeout is set if that is a logout or suspension.
	hasOwnTimeout bool
	// isScriptedTakeover is set if it is a takeover that a script has requested.
	isScriptedTakeover bool
	// isTakeoverAborted is set from the interruption of such a takeover to the next successful login.
	isTakeoverAborted bool
	isQuitting        bool
	queue             inputQueue
}

type result struct {
	request *request
	err     error
}

// Run logs in, and runs the commands from input until it ends, the user quits or ctx ends.
func Run(ctx context.Context, config Config, input LineReader) error {
	ctx, cancel := context.WithCancel(ctx)
	s := &session{Config: config, results: make(chan result), callNotices: make(chan callNotice), status: client.Status{State: client.StateOffline}}
	defer s.goroutines.Wait()
	defer cancel()
	s.emit(&event{Event: eventStarted, Address: s.Profile.GetAddress()})
	if s.Contacts.GetBook().DescribePolicy() != "" {
		s.reportPolicy()
	}
	_ = s.startLogin(ctx, nil, s.Takeover) // It is always pending.
	lines := readLines(ctx, input)
	var exitErr error
	for !s.isQuitting && ctx.Err() == nil {
		statusChanged := s.reportStatus()
		if errors.Is(s.status.Err, client.ErrProfileChanged) {
			break // The phone has closed itself.
		}
		s.reportCalls()
		if line, isReady := s.takeLine(); isReady {
			if line.isLast() {
				s.isQuitting, exitErr = true, errors.Join(exitErr, line.getExitError())
			} else {
				s.runLine(ctx, line.text, line.err)
			}
			continue
		}
		select {
		case line, isOpen := <-s.queue.selectSource(lines):
			if !isOpen {
				lines, line.err = nil, io.EOF
			}
			s.queueLine(line)
		case <-s.getExitTimer():
			s.isInputPaused = false
		case result := <-s.results:
			s.finishCommand(result)
		case call, isOpen := <-s.Phone.Incoming():
			if isOpen {
				s.trackIncomingCall(ctx, call)
			}
		case report, isOpen := <-s.Phone.CallReports():
			if isOpen {
				s.reportMissedCall(report)
			}
		case notice := <-s.callNotices:
			s.handleCallNotice(notice)
		case <-statusChanged:
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		// Dial cancels an attempt asynchronously when ctx ends, so Close could otherwise end it first, with power_off.
		for _, call := range s.calls {
			_ = call.Cancel() // It fails for every call but an outgoing attempt.
		}
	}
	err := s.closePhone()
	cancel()
	for s.pendingCount > 0 {
		s.finishCommand(<-s.results)
	}
	if s.isTakeoverAborted {
		exitErr = errors.Join(exitErr, errTakeoverIncomplete)
	}
	s.reportCalls()
	if status, _ := s.Phone.GetStatus(); errors.Is(status.Err, client.ErrProfileChanged) {
		s.reportStatus()
		exitErr = status.Err
	}
	return errors.Join(exitErr, err)
}

// recordLoginResult notes whether the exit or a logout has interrupted a script's takeover. It ignores the results of other commands.
func (s *session) recordLoginResult(result result) {
	isLogin := result.request == nil || result.request.Command == "login" || result.request.Command == "resume"
	isTakeover := result.request == nil && s.Takeover || result.request != nil && result.request.Command == "login"
	isAborted := errors.Is(result.err, client.ErrClosed) || errors.Is(result.err, context.Canceled) || errors.Is(result.err, client.ErrNotOnline)
	if isLogin && result.err == nil {
		s.isTakeoverAborted = false
	} else if s.IsJSON && isTakeover && isAborted {
		s.isTakeoverAborted = true
	}
}

// closePhone emits the reports that arrive until the phone is closed, which sends their acknowledgments.
func (s *session) closePhone() error {
	result := make(chan error, 1)
	s.goroutines.Go(func() { result <- s.Phone.Close() })
	for report := range s.Phone.CallReports() {
		s.reportMissedCall(report)
	}
	return <-result
}

// reportStatus emits the phone's status if it is new, and returns the signal of the next change.
func (s *session) reportStatus() <-chan struct{} {
	status, changed := s.Phone.GetStatus()
	report := newStatusEvent(status)
	if previous := newStatusEvent(s.status); report.State != previous.State || report.Reason != previous.Reason ||
		report.IsLinkTooSlow != previous.IsLinkTooSlow || report.IsTraceable != previous.IsTraceable ||
		report.IsSubscriptionGone != previous.IsSubscriptionGone || report.Cut != previous.Cut ||
		errors.Is(status.Err, client.ErrRegionIsolated) != errors.Is(s.status.Err, client.ErrRegionIsolated) ||
		errors.Is(status.Err, client.ErrRegionPortalsUnknown) != errors.Is(s.status.Err, client.ErrRegionPortalsUnknown) ||
		errors.Is(status.Err, client.ErrBootstrapPortalsUnreachable) != errors.Is(s.status.Err, client.ErrBootstrapPortalsUnreachable) ||
		status.State == client.StateOnline && (report.Region != previous.Region || report.Transport != previous.Transport || report.IsUnlisted != previous.IsUnlisted) {
		s.emit(report)
	}
	if expiry := status.MembershipExpiry; !expiry.IsZero() && !expiry.Equal(s.status.MembershipExpiry) {
		s.emit(&event{Event: eventExpiring, Expiry: expiry.UTC()})
	} else if expiry.IsZero() && !s.status.MembershipExpiry.IsZero() && status.State != client.StateOffline {
		s.emit(&event{Event: eventRenewed})
	}
	if operator := status.Operator; operator != s.status.Operator {
		s.emit(s.newOperatorEvent(operator))
	}
	if count := status.DroppedCallCount; count > 0 && s.emitReliably(&event{Event: eventDropped, Count: count}) {
		_ = s.Phone.AcknowledgeDroppedCalls(count) // After Close, the next session reports them again.
	}
	s.status = status
	return changed
}

// maxPendingCount bounds the commands that wait for the network.
const maxPendingCount = 16

// errPending is the result of a command whose reply will come through session.results.
var errPending = errors.New("the command is in progress")

// runInBackground runs the part of a command that waits for the network.
func (s *session) runInBackground(request *request, operation func() error) error {
	if s.pendingCount == maxPendingCount {
		return errors.New("too many commands are waiting for the network")
	}
	s.pendingCount++
	s.goroutines.Go(func() { s.results <- result{request, operation()} })
	return errPending
}

func (s *session) finishCommand(result result) {
	s.pendingCount--
	if result.err == nil && result.request != nil && result.request.handleSuccess != nil {
		result.request.handleSuccess()
	}
	s.reportStatus()
	s.reportCalls()
	s.recordLoginResult(result)
	if result.request == s.pausingRequest {
		s.isInputPaused = false
	}
	if result.request != nil {
		s.emitReply(result.request, result.err)
	}
}

// startLogin reports the result as the reply to request, if there is one, and as a status.
func (s *session) startLogin(ctx context.Context, request *request, takeover bool) error {
	logIn := s.Phone.Resume
	if takeover {
		logIn = s.Phone.Login
	}
	err := s.runWithPausedInput(request, func() error { return logIn(ctx) })
	s.isScriptedTakeover = takeover && s.IsJSON
	return err
}

func (s *session) runWithPausedInput(request *request, operation func() error) error {
	err := s.runInBackground(request, operation)
	s.isInputPaused, s.queue.exitDeadline = errors.Is(err, errPending), time.Time{}
	s.hasOwnTimeout = request != nil && (request.Command == "logout" || request.Command == "suspend")
	s.pausingRequest, s.isScriptedTakeover = request, false
	return err
}
