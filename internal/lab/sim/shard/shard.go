// Package shard coordinates the simulators of one run on several machines. They need three things from
// each other: a nonce from which to derive the same identities, barriers between the steps of the run,
// and a common clock with a measured bound on each shard's error. They also tell each other of identities that move or
// fail. The hosts that run the routers take part in the barriers, and return their results.
package shard

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"net/rpc"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
)

const (
	// MaxCount bounds the shards of a run.
	MaxCount = 1024

	serviceName = "MistShard1"
	// Hosts outnumber shards, and need no close bound on their clocks.
	pollInterval, hostPollInterval = 100 * time.Millisecond, 400 * time.Millisecond
	// calibrationSamples is the number of round trips from which a shard sets its clock.
	calibrationSamples = 10
	joinTimeout        = 10 * time.Minute
	silenceTimeout     = time.Minute
	lingerTimeout      = 5 * time.Second
)

// Config describes one shard.
type Config struct {
	// Index counts from 0, although users count from 1.
	Index, Count int
	// HostCount is the number of hosts. IsHost makes this member the host with Index, and Count unused.
	HostCount int
	IsHost    bool
	// Coordinator is the host:port on which the first shard listens, and which every shard dials.
	Coordinator string
	// Fingerprint must be equal in all shards.
	Fingerprint [32]byte
}

// ParsePosition decodes "I/N" and returns the index counted from 0.
func ParsePosition(text string) (index, count int, err error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(strings.TrimSpace(numberText))
	count, countErr := strconv.Atoi(strings.TrimSpace(countText))
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > MaxCount {
		return 0, 0, fmt.Errorf("%q is not I/N with 1 <= I <= N <= %d, such as 2/4", text, MaxCount)
	}
	return number - 1, count, nil
}

// Member is a shard's connection to the coordinator.
type Member struct {
	// Nonce is random, and the same in all shards.
	Nonce string
	// Origin is the reading of the local clock at which the common clock was zero.
	Origin clock.Time

	coordinator *coordinator
	client      *rpc.Client
	cancel      context.CancelFunc
	polling     sync.WaitGroup

	mutex   sync.Mutex
	request Request
	reply   Reply
	bounds  clock.Bounds
	err     error
	// updates holds those that have been received and not taken.
	updates []Update
}

// Join connects to the coordinator, which it first starts if config.Index is zero, and calibrates the
// clock. It waits for a coordinator that has not started yet.
func Join(ctx context.Context, config Config) (*Member, error) {
	m := &Member{request: Request{Index: config.Index, Count: config.Count, IsHost: config.IsHost, Fingerprint: config.Fingerprint, Session: rand.Text()}}
	var err error
	if config.Index == 0 && !config.IsHost {
		m.coordinator, err = startCoordinator(ctx, config)
		if err != nil {
			return nil, err
		}
	}
	ctx, m.cancel = context.WithCancel(ctx)
	err = m.dial(ctx, config.Coordinator)
	if err == nil {
		for sample := 0; sample < calibrationSamples && err == nil; sample++ {
			err = m.synchronize(ctx)
		}
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	now := clock.Now()
	m.Nonce, m.Origin = m.reply.Nonce, now-(m.bounds.GetEarliest(now)+m.bounds.GetLatest(now))/2
	interval := pollInterval
	if config.IsHost {
		interval = hostPollInterval
	}
	m.polling.Go(func() {
		for waitForInterval(ctx, interval) == nil {
			if m.synchronize(ctx) != nil {
				return
			}
		}
	})
	return m, nil
}

func waitForInterval(ctx context.Context, interval time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(interval):
		return nil
	}
}

func (m *Member) dial(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			m.client = rpc.NewClient(connection)
			m.request.Address = connection.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
			return nil
		}
		if waitForInterval(ctx, pollInterval) != nil {
			return fmt.Errorf("connect to the shards' coordinator: %w", err)
		}
	}
}

// synchronize makes one round trip, which is also a sample of the common clock.
func (m *Member) synchronize(ctx context.Context) error {
	m.mutex.Lock()
	request := m.request
	m.request.Updates, m.request.Result = nil, nil
	m.mutex.Unlock()

	var reply Reply
	var err error
	requestTime := clock.Now()
	select {
	case call := <-m.client.Go(serviceName+".Synchronize", request, &reply, nil).Done:
		err = call.Error
	case <-time.After(silenceTimeout):
		err = fmt.Errorf("no reply for %v", silenceTimeout)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		m.err = fmt.Errorf("shards' coordinator: %w", err)
		return m.err
	}
	m.reply, m.updates = reply, append(m.updates, reply.Updates...)
	m.request.UpdateCount += len(reply.Updates)
	m.bounds.ObserveRoundTrip(clock.Time(reply.Time), requestTime, clock.Now())
	return nil
}

// WaitForAll is a barrier. It returns the same moment to every shard, on its local clock: the one at
// which the last shard arrived.
func (m *Member) WaitForAll(ctx context.Context) (clock.Time, error) {
	m.mutex.Lock()
	m.request.Barrier++
	barrier := m.request.Barrier
	m.mutex.Unlock()
	for {
		if err := waitForInterval(ctx, pollInterval); err != nil {
			return 0, err
		}
		m.mutex.Lock()
		reply, err := m.reply, m.err
		m.mutex.Unlock()
		if reply.Barrier == barrier {
			return m.Origin.Add(reply.BarrierTime), nil
		}
		if err != nil {
			return 0, err
		}
	}
}

// PublishUpdate passes update to TakeUpdates in every shard, this one included.
func (m *Member) PublishUpdate(update Update) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.request.Updates = append(m.request.Updates, update)
}

// TakeUpdates returns those that have arrived since its previous call.
func (m *Member) TakeUpdates() (updates []Update) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	updates, m.updates = m.updates, nil
	return updates
}

// SubmitResult adds result to the ListResults of the first shard, by the end of the next barrier.
func (m *Member) SubmitResult(result []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.request.Result = result
}

// ListResults returns nil, except in the first shard.
func (m *Member) ListResults() [][]byte {
	if m.coordinator == nil {
		return nil
	}
	m.coordinator.mutex.Lock()
	defer m.coordinator.mutex.Unlock()
	return m.coordinator.results
}

// ListShardAddresses is for a host, after a barrier.
func (m *Member) ListShardAddresses() []netip.Addr {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reply.Addresses
}

// GetSkewBound bounds the difference between the common clock and the local one less Origin, from now
// until horizon has passed.
func (m *Member) GetSkewBound(horizon time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	until := clock.Now().Add(horizon)
	common := until - m.Origin
	return max(m.bounds.GetLatest(until).Sub(common), common.Sub(m.bounds.GetEarliest(until)))
}

// Close disconnects, and stops the coordinator if this shard runs it.
func (m *Member) Close() {
	m.cancel()
	m.polling.Wait()
	if m.client != nil {
		_ = m.client.Close()
	}
	if m.coordinator != nil {
		m.coordinator.close()
	}
}
