package shard

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"net/rpc"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// Request is a shard's periodic message to the coordinator.
type Request struct {
	Index, Count int
	IsHost       bool
	Fingerprint  [32]byte
	// Session tells a shard from a second process that claims its index.
	Session string
	// Barrier is the number of barriers that the shard has reached.
	Barrier int
	// Address is the one from which the shard has connected.
	Address netip.Addr
	// Updates holds those that the shard has published since its previous request. It has received UpdateCount of all shards'.
	Updates     []Update
	UpdateCount int
	// Result is a host's, in one request.
	Result []byte
}

// Update tells every shard that an identity has moved to Region or, if that is zero, has lost its process or its binding.
type Update struct {
	Identity uint32
	Region   uint16
}

// Reply is the coordinator's state. Times are offsets from the coordinator's start.
type Reply struct {
	Time  time.Duration
	Nonce string
	// Barrier is the number of barriers that all shards have reached, the last at BarrierTime.
	Barrier     int
	BarrierTime time.Duration
	// Updates follow the request's UpdateCount. A host gets none, and gets Addresses, which are the shards'.
	Updates   []Update
	Addresses []netip.Addr
}

// coordinator runs in shard 1. It holds no secret and can make a shard or a host do nothing but wait.
type coordinator struct {
	listener         net.Listener
	origin           clock.Time
	fingerprint      [32]byte
	shardCount       int
	connections      sync.WaitGroup
	closeConnections context.CancelFunc

	mutex   sync.Mutex
	reply   Reply
	updates []Update
	results [][]byte
	// requests holds the latest of each shard, and then of each host.
	requests []Request
	// lastSeen is zero for a shard that has not joined.
	lastSeen []clock.Time
}

func startCoordinator(ctx context.Context, config Config) (*coordinator, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.Coordinator)
	if err != nil {
		return nil, fmt.Errorf("listen as the shards' coordinator: %w", err)
	}
	c := &coordinator{
		listener: listener, origin: clock.Now(), fingerprint: config.Fingerprint, shardCount: config.Count, reply: Reply{Nonce: rand.Text()},
		requests: make([]Request, config.Count+config.HostCount), lastSeen: make([]clock.Time, config.Count+config.HostCount),
	}
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, c); err != nil {
		_ = listener.Close()
		return nil, fmt.Errorf("start the shards' coordinator: %w", err)
	}
	ctx, c.closeConnections = context.WithCancel(ctx)
	c.connections.Go(func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			c.connections.Go(func() { server.ServeConn(connection) })
		}
	})
	return c, nil
}

// Synchronize is the only remote procedure.
func (c *coordinator) Synchronize(request Request, reply *Reply) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position := request.Index
	if request.IsHost {
		position += c.shardCount
	}
	switch {
	case !request.IsHost && (request.Count != c.shardCount || request.Index < 0 || request.Index >= request.Count):
		return fmt.Errorf("shard %d/%d cannot join a run of %d shards", request.Index+1, request.Count, c.shardCount)
	case request.Fingerprint != c.fingerprint || request.Index < 0 || position >= len(c.requests):
		return fmt.Errorf("%s has another workload or network than shard 1", request.formatSender())
	case c.lastSeen[position] != 0 && c.requests[position].Session != request.Session:
		return fmt.Errorf("%s has already joined", request.formatSender())
	}
	now := clock.Now()
	c.requests[position], c.lastSeen[position] = request, now
	if lost := slices.IndexFunc(c.lastSeen, func(seen clock.Time) bool { return seen != 0 && now.Sub(seen) > silenceTimeout }); lost >= 0 {
		return fmt.Errorf("%s has been silent for %v", c.requests[lost].formatSender(), silenceTimeout)
	}
	c.updates = append(c.updates, request.Updates...)
	if request.Result != nil {
		c.results = append(c.results, request.Result)
	}
	c.reply.Time = now.Sub(c.origin)
	if !slices.ContainsFunc(c.requests, func(other Request) bool { return other.Barrier <= c.reply.Barrier }) {
		c.reply.Barrier, c.reply.BarrierTime = c.reply.Barrier+1, c.reply.Time
	}
	*reply = c.reply
	if !request.IsHost {
		reply.Updates = c.updates[min(max(request.UpdateCount, 0), len(c.updates)):]
		return nil
	}
	for _, shard := range c.requests[:c.shardCount] {
		reply.Addresses = append(reply.Addresses, shard.Address)
	}
	return nil
}

func (r *Request) formatSender() string {
	if r.IsHost {
		return fmt.Sprint("host ", r.Index+1)
	}
	return fmt.Sprint("shard ", r.Index+1)
}

// close gives the other shards time to learn of the last barrier and disconnect, and then stops.
func (c *coordinator) close() {
	_ = c.listener.Close()
	timer := time.AfterFunc(lingerTimeout, c.closeConnections)
	c.connections.Wait()
	timer.Stop()
	c.closeConnections()
}
