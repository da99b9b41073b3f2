package console

import (
	"errors"
	"slices"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxQueuedLineCount bounds the lines that the console reads while commands wait for a login.
	maxQueuedLineCount = 64
	// quitTimeout lets a login complete on an ordinary link, and leaves the rest of the 3 s of an exit to client.Phone.Close.
	quitTimeout = 1500 * time.Millisecond
)

var errTakeoverIncomplete = errors.New("the login has not completed, so another device may still receive the calls")

// inputQueue holds the lines that wait for a login, so that the console can see a request to exit among them.
type inputQueue struct {
	lines []queuedLine
	// exitDeadline is when they stop waiting for the present login. It is zero until one of them requests the exit.
	exitDeadline time.Time
}

type queuedLine struct {
	line
	isExit bool
}

// selectSource returns source, or nil if the queue is full.
func (q *inputQueue) selectSource(source <-chan line) <-chan line {
	if len(q.lines) == maxQueuedLineCount {
		return nil
	}
	return source
}

func (s *session) queueLine(next line) {
	request, err := s.parseLine(next.text)
	if next.isLast() || request != nil {
		s.queue.lines = append(s.queue.lines, queuedLine{next, next.isLast() || err == nil && request.Command == "quit"})
	}
}

// takeLine returns the next line, unless it must wait.
func (s *session) takeLine() (next line, isReady bool) {
	if len(s.queue.lines) == 0 || s.mustCommandsWait() || s.queue.lines[0].isExit && s.mustExitWait() {
		return line{}, false
	}
	next, s.queue.lines = s.queue.lines[0].line, s.queue.lines[1:]
	return next, true
}

// mustCommandsWait is true during a login, so that a script need not wait. Commands do not wait for a network that is down, for a
// delay that a command ends, or during a call, which the user must be able to end.
func (s *session) mustCommandsWait() bool {
	isNetworkDown := s.status.Cut == client.CutFromOwnHome || slices.ContainsFunc(
		[]error{client.ErrUnreachable, client.ErrUpgradeRequired, client.ErrUnknownHome}, func(err error) bool { return errors.Is(s.status.Err, err) })
	return s.isInputPaused && !isNetworkDown && !s.status.IsWakeDelayed && (len(s.calls) == 0 || s.hasOwnTimeout)
}

// mustExitWait is true during a script's takeover, also while the network is down, unless the exit has a call to end.
func (s *session) mustExitWait() bool {
	return s.isInputPaused && s.isScriptedTakeover && len(s.calls) == 0
}

// getExitTimer returns nil unless a request to exit waits for a login, which has no timeout of its own.
func (s *session) getExitTimer() <-chan time.Time {
	index := slices.IndexFunc(s.queue.lines, func(queued queuedLine) bool { return queued.isExit })
	if index < 0 || s.hasOwnTimeout {
		return nil
	}
	if s.queue.exitDeadline.IsZero() {
		timeout := quitTimeout
		if index > 0 || s.isScriptedTakeover { // The script needs the login, or its earlier commands may.
			timeout = timing.LogoutTimeout
		}
		s.queue.exitDeadline = time.Now().Add(timeout)
	}
	return time.After(time.Until(s.queue.exitDeadline))
}
