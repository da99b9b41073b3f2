// Package poll is the system interface of a single-threaded event loop on Linux.
//
// Wake-ups dominate a router's CPU time, so the package avoids the ones that the Go runtime adds. It
// makes only raw, non-blocking system calls, because an ordinary one wakes the runtime's monitor
// thread, and it uses a timerfd, because a runtime timer wakes that thread too.
package poll

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/clock"
)

const (
	maxEvents = 256
	// maxUnparkedTime is how long a loop may run without parking before Wait starts the runtime's
	// monitor thread, without which other goroutines would be neither polled nor scheduled.
	maxUnparkedTime = 5 * time.Millisecond
)

// Poller waits for descriptors, a deadline or a call of Wake. Only Wake is safe for concurrent use.
type Poller struct {
	epoll, timer int
	// file registers the epoll descriptor with the runtime, so that Wait parks only its goroutine.
	file       *os.File
	connection syscall.RawConn
	collect    func(uintptr) bool

	events        [maxEvents]unix.EpollEvent
	eventCount    int
	ready         []int
	timerDeadline clock.Time
	attemptCount  int
	lastParkTime  clock.Time

	wakeMutex sync.Mutex
	wake      int
}

// New returns a Poller with no descriptors.
func New() (*Poller, error) {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	wake, wakeErr := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	p := &Poller{epoll: epoll, timer: timer, wake: wake, timerDeadline: clock.Never}
	// Edge triggering reports each expiry and each Wake without a read to reset the descriptor.
	err := errors.Join(epollErr, timerErr, wakeErr, unix.SetNonblock(epoll, true),
		p.control(unix.EPOLL_CTL_ADD, timer, unix.EPOLLIN|unix.EPOLLET),
		p.control(unix.EPOLL_CTL_ADD, wake, unix.EPOLLIN|unix.EPOLLET))
	p.file = os.NewFile(uintptr(epoll), "epoll")
	if err == nil {
		p.connection, err = p.file.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("create poller: %w", err)
	}
	p.collect = func(uintptr) bool {
		p.attemptCount++
		p.collectEvents()
		return p.eventCount > 0
	}
	return p, nil
}

// Add makes Wait report descriptor for as long as it is readable. Closing the descriptor removes it.
func (p *Poller) Add(descriptor int) error {
	return p.control(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN)
}

// Remove undoes Add. It is needed if a child process may share the descriptor when it is closed.
func (p *Poller) Remove(descriptor int) error { return p.control(unix.EPOLL_CTL_DEL, descriptor, 0) }

// WatchWritable sets whether Wait also reports an added descriptor while it is writable.
func (p *Poller) WatchWritable(descriptor int, enabled bool) error {
	if enabled {
		return p.control(unix.EPOLL_CTL_MOD, descriptor, unix.EPOLLIN|unix.EPOLLOUT)
	}
	return p.control(unix.EPOLL_CTL_MOD, descriptor, unix.EPOLLIN)
}

func (p *Poller) control(operation, descriptor int, events uint32) error {
	return unix.EpollCtl(p.epoll, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

// Wait returns the ready descriptors, once there is one, deadline has passed or Wake was called. It
// may return early. The result is valid until the next call.
func (p *Poller) Wait(deadline clock.Time) []int {
	now := clock.Now()
	if now.Sub(p.lastParkTime) > maxUnparkedTime {
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) // Any ordinary system call starts the monitor.
		p.lastParkTime = now
	}
	if deadline <= now {
		p.collectEvents()
	} else {
		p.armTimer(deadline)
		p.attemptCount = 0
		_ = p.connection.Read(p.collect) // Fails only after Close.
		if p.attemptCount > 1 {
			p.lastParkTime = clock.Now()
		}
	}
	p.ready = p.ready[:0]
	for _, event := range p.events[:p.eventCount] {
		switch descriptor := int(event.Fd); descriptor {
		case p.timer:
			p.timerDeadline = clock.Never
		case p.wake:
		default:
			p.ready = append(p.ready, descriptor)
		}
	}
	return p.ready
}

// armTimer keeps a timer that expires earlier: under load one early wake-up costs less than
// reprogramming the timer in every iteration.
func (p *Poller) armTimer(deadline clock.Time) {
	if deadline >= p.timerDeadline {
		return
	}
	p.timerDeadline = deadline
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(deadline))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), unix.TFD_TIMER_ABSTIME,
		uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (p *Poller) collectEvents() {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll),
		uintptr(unsafe.Pointer(&p.events)), maxEvents, 0, 0, 0)
	p.eventCount = int(count)
	if errno != 0 {
		p.eventCount = 0
	}
}

// Wake makes the current or next Wait return. It does nothing after Close.
func (p *Poller) Wake() {
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wake), uintptr(unsafe.Pointer(&increment)), 8)
}

// Close releases the Poller, but not the added descriptors. It must not overlap a Wait.
func (p *Poller) Close() {
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	_ = p.file.Close()
	_ = unix.Close(p.timer)
	_ = unix.Close(p.wake)
	p.wake = -1
}
