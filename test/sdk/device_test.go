package sdk_test

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/client"
)

// device is a handset: its storage, its access link and its push subscription. world.mutex guards its other fields.
type device struct {
	name    string
	address client.Address
	records sync.Map
	// outageEnd is in Unix nanoseconds. delay applies to each packet that the device sends.
	outageEnd, delay atomic.Int64

	subscription client.PushSubscription
	// process is nil while the application is not running.
	process *process
	// displacementTime is when another device of the identity started its Login, and isDisplaced is set once that
	// has returned.
	displacementTime time.Time
	isDisplaced      bool
	// isRetired keeps a push from starting the application.
	isRetired bool
	// unresolvedLoginCount counts the calls of Login that have not succeeded, and so may still displace another device.
	unresolvedLoginCount int

	// The remaining fields are the model of what the methods' results have promised.

	// logoutCount rises at the start and at the end of each Logout, and pendingLogoutCount counts those in progress.
	logoutCount, pendingLogoutCount int
	// hasPushToken means that a call must start the application.
	hasPushToken bool
}

func (d *device) hasOutage() bool { return time.Now().UnixNano() < d.outageEnd.Load() }

// process is one run of the application on a device.
type process struct {
	*client.Phone
	device *device
	// isKilled cuts the phone off from the network and the storage, which is all that others see of a kill.
	isKilled atomic.Bool

	// world.mutex guards the fields below.
	operations operationLog
	// isLoggedIn means that the phone must be reachable.
	isLoggedIn bool
	reports    []client.CallReport
}

func (p *process) getOptions() client.Options {
	return client.Options{
		ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			return impairedSocket{socket, p}, err
		},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, os.ErrPermission },
	}
}

// impairedSocket applies the outages and the delay of its process's device.
type impairedSocket struct {
	net.PacketConn
	process *process
}

func (s impairedSocket) isCutOff() bool {
	return s.process.isKilled.Load() || s.process.device.hasOutage()
}

func (s impairedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, source, err := s.PacketConn.ReadFrom(buffer)
		if err != nil || !s.isCutOff() {
			return size, source, err
		}
	}
}

func (s impairedSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	delay := time.Duration(s.process.device.delay.Load())
	switch {
	case s.isCutOff():
	case delay == 0:
		return s.PacketConn.WriteTo(packet, destination)
	default:
		packet = bytes.Clone(packet)
		time.AfterFunc(delay, func() { _, _ = s.PacketConn.WriteTo(packet, destination) })
	}
	return len(packet), nil
}

// processStorage is the client.Storage of one process. It discards what a killed process writes.
type processStorage struct{ process *process }

func (s processStorage) Read(name string) ([]byte, error) {
	contents, exists := s.process.device.records.Load(name)
	if !exists {
		return nil, fs.ErrNotExist
	}
	return contents.([]byte), nil
}

func (s processStorage) Write(name string, contents []byte) error {
	if !s.process.isKilled.Load() {
		s.process.device.records.Store(name, bytes.Clone(contents))
	}
	return nil
}

func (s processStorage) Remove(name string) error {
	if !s.process.isKilled.Load() {
		s.process.device.records.Delete(name)
	}
	return nil
}

// Lock needs no state, because a world runs one process of a device at a time.
func (processStorage) Lock() (io.Closer, error) { return io.NopCloser(nil), nil }

func (p *process) getProfileOptions() client.ProfileOptions {
	return client.ProfileOptions{Storage: processStorage{p}}
}

// operation is one call of a method. Its endTime is zero while it is in progress.
type operation struct {
	method             string
	startTime, endTime time.Time
	// ctx is nil for Close and a kill, which never end.
	ctx context.Context
}

// hasContextEnded reports whether the operation's context had ended by limit. Without a deadline before that,
// it can only have ended at actionsEndTime.
func (o *operation) hasContextEnded(limit, actionsEndTime time.Time) bool {
	deadline, hasDeadline := o.ctx.Deadline()
	return o.ctx.Err() != nil && (hasDeadline && !deadline.After(limit) || !actionsEndTime.After(limit))
}

// operationLog holds the possible causes of results.
type operationLog []*operation

// hasOverlap reports whether one of methods was in progress at any time from startTime to endTime.
func (l operationLog) hasOverlap(startTime, endTime time.Time, methods ...string) bool {
	for _, o := range l {
		for _, method := range methods {
			if o.method == method && !o.startTime.After(endTime) && (o.endTime.IsZero() || !o.endTime.Before(startTime)) {
				return true
			}
		}
	}
	return false
}
