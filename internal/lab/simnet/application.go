package simnet

import (
	"cmp"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// Application drives a Phone through package lifecycle, as the SDK does. Its process starts with the first operation or push, and
// exits at each suspension.
type Application struct {
	Phone *Phone
	// SearchDelay is the time that the search for a region takes.
	SearchDelay time.Duration
	// IsRenewing is the result of lifecycle.Driver.IsRenewing.
	IsRenewing bool

	// saved and recordTime, the true time of saved.Record, outlive the process.
	saved      lifecycle.SavedState
	recordTime time.Duration
	process    *applicationProcess
}

// Request is an operation of an Application.
type Request struct {
	Name string
	// Err is valid once EndTime is set. A request of a process that has ended never gets a result.
	Err                error
	StartTime, EndTime time.Duration

	process   *applicationProcess
	operation *lifecycle.Operation
}

// applicationProcess is the lifecycle.Driver of one process.
type applicationProcess struct {
	*Application
	core      *phone.Phone
	lifecycle *lifecycle.Lifecycle
	// eventIndex is the first of Phone.Events that the lifecycle has not handled.
	eventIndex int
	// searchCount identifies the search in progress.
	searchCount int
	// isLoggingOut and isPoweredOn are what the history says.
	isLoggingOut, isPoweredOn bool
	isServing                 bool
}

// AddApplication makes the application handle the phone's pushes. The phone must not have logged in.
func (p *Phone) AddApplication() *Application {
	p.application = &Application{Phone: p}
	return p.application
}

// Remove leaves the phone as it is, for Network.Finish.
func (a *Application) Remove() { a.Phone.application = nil }

// IsRunning reports whether the application has a process.
func (a *Application) IsRunning() bool { return a.process != nil && a.process.core == a.Phone.core }

// GetState returns the state of the latest process, which may have ended.
func (a *Application) GetState() (lifecycle.State, error) { return a.process.lifecycle.GetState() }

func (a *Application) startProcess() {
	p := a.Phone
	p.PowerOff()
	p.SavedVersion, p.supersedingVersion, p.savedEnds = a.saved.Version, a.saved.SupersedingVersion, nil
	p.powerOn()
	p.hasLoggedIn = true
	if record := a.saved.Record; record != nil {
		a.saved.Record = &lifecycle.Record{Data: record.Data, Time: p.readClock().Add(a.recordTime - p.network.now)}
	}
	a.process = &applicationProcess{Application: a, core: p.core, eventIndex: len(p.Events)}
	a.process.lifecycle = lifecycle.New(p.core, a.process, a.saved)
}

type startFunc func(l *lifecycle.Lifecycle, now clock.Time, handleResult lifecycle.ResultHandler) *lifecycle.Operation

func (a *Application) startRequest(name string, start startFunc) *Request {
	if !a.IsRunning() {
		a.startProcess()
	}
	n := a.Phone.network
	r := &Request{Name: name, StartTime: n.now, process: a.process}
	a.Phone.mustAct(name, func(now clock.Time) error {
		r.operation = start(a.process.lifecycle, now, func(err error) {
			n.Logf(a.Phone, "%s returns %v", name, err)
			if r.EndTime != 0 {
				panic(name + " has a second result")
			}
			r.Err, r.EndTime = err, n.now
		})
		return nil
	})
	return r
}

// Login starts lifecycle.Lifecycle.Login.
func (a *Application) Login() *Request { return a.startRequest("Login", (*lifecycle.Lifecycle).Login) }

// Resume starts lifecycle.Lifecycle.Resume.
func (a *Application) Resume() *Request {
	return a.startRequest("Resume", (*lifecycle.Lifecycle).Resume)
}

// Wake calls lifecycle.Lifecycle.Wake, as the SDK does before an outgoing call.
func (a *Application) Wake() {
	a.startRequest("Wake", func(l *lifecycle.Lifecycle, now clock.Time, _ lifecycle.ResultHandler) *lifecycle.Operation {
		l.Wake(now)
		return nil
	})
}

// Logout starts lifecycle.Lifecycle.Logout.
func (a *Application) Logout() *Request {
	return a.startRequest("Logout", (*lifecycle.Lifecycle).Logout)
}

// Subscribe starts lifecycle.Lifecycle.Subscribe.
func (a *Application) Subscribe() *Request {
	return a.startRequest("Subscribe", func(l *lifecycle.Lifecycle, now clock.Time, handleResult lifecycle.ResultHandler) *lifecycle.Operation {
		return l.Subscribe(now, a.Phone.getSubscription(), handleResult)
	})
}

// Suspend starts lifecycle.Lifecycle.Suspend, with a deadline after timeout. The test must call Cancel then.
func (a *Application) Suspend(timeout time.Duration) *Request {
	return a.startRequest("Suspend", func(l *lifecycle.Lifecycle, now clock.Time, handleResult lifecycle.ResultHandler) *lifecycle.Operation {
		return l.Suspend(now, a.Phone.getSubscription(), now.Add(timeout), handleResult)
	})
}

// HasResult reports whether Err is valid.
func (r *Request) HasResult() bool { return r.EndTime != 0 }

// IsPending reports whether the request has no result, and its process still runs.
func (r *Request) IsPending() bool { return !r.HasResult() && r.process.core == r.process.Phone.core }

// Cancel gives a pending request the result cause.
func (r *Request) Cancel(cause error) {
	if r.IsPending() {
		r.process.Phone.mustAct("cancel "+r.Name, func(now clock.Time) error {
			r.process.lifecycle.Cancel(now, r.operation, cause)
			return nil
		})
	}
}

// serve passes the phone's new events to the lifecycle, also the last ones of a process that has suspended.
func (s *applicationProcess) serve() {
	p := s.Phone
	if s.isServing || p.IsPowered() && p.core != s.core {
		return
	}
	s.isServing = true
	defer func() { s.isServing = false }()
	for isReconciled := false; !isReconciled || s.eventIndex < len(p.Events); {
		isReconciled = s.eventIndex == len(p.Events)
		if isReconciled {
			s.lifecycle.Reconcile(p.readClock())
		} else {
			s.eventIndex++
			s.lifecycle.HandleEvent(p.readClock(), &p.Events[s.eventIndex-1].Event)
		}
		if p.IsPowered() {
			s.recordLogout()
			p.drainEvents()
		}
	}
	if p.IsPowered() {
		p.wakeBy(s.lifecycle.GetNextTimer(), p.advance)
	}
}

func (s *applicationProcess) recordLogout() {
	isLoggingOut := s.core.GetState() == phone.StateLoggingOut
	if isLoggingOut && !s.isLoggingOut {
		s.Phone.record(history.Event{Kind: history.KindLogout})
	}
	s.isLoggingOut = isLoggingOut
}

func (s *applicationProcess) Connect() {
	s.searchCount++
	p, searchCount := s.Phone, s.searchCount
	p.network.Schedule(s.SearchDelay, func() {
		if p.core == s.core && s.searchCount == searchCount && s.lifecycle.NeedsRegion() {
			p.mustAct("use a region", s.useRegion)
		}
	})
}

func (s *applicationProcess) useRegion(now clock.Time) error {
	p := s.Phone
	if !s.isPoweredOn {
		p.network.lastIncarnation++
		p.incarnation = p.network.lastIncarnation
		if p.Record != nil && s.saved.Record != nil {
			p.incarnation = cmp.Or(p.Record.incarnation, p.incarnation)
		}
	}
	s.isPoweredOn, s.isLoggingOut, p.isAwaitingAck = true, false, true
	p.record(history.Event{Kind: history.KindLogin, Device: p.device})
	return s.lifecycle.UseRegion(now, p.Region)
}

func (s *applicationProcess) Disconnect() {
	s.searchCount++
	if s.isPoweredOn && s.Phone.IsPowered() {
		s.Phone.record(history.Event{Kind: history.KindPowerOff})
	}
	s.isPoweredOn = false
}

func (*applicationProcess) AbortStreams() {}

func (s *applicationProcess) SaveState(state lifecycle.SavedState) {
	if state.Record != s.saved.Record {
		s.recordTime = s.Phone.network.now
	}
	if state.Record == nil {
		s.Phone.Record = nil
	}
	s.saved = state
}

func (s *applicationProcess) FlushState(handleResult func(clock.Time, error)) {
	handleResult(s.Phone.readClock(), nil)
}

func (s *applicationProcess) IsRenewing() bool { return s.Application.IsRenewing }

func (*applicationProcess) IsReportPending() bool { return false }
