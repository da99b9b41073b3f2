// Package reachability checks the endpoints that no link between routers covers: the portals' UDP ports and WebSockets,
// the TURN servers, the issuer and the push gateways.
package reachability

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const maxConcurrentChecks = 256

// The kinds of Endpoint.
const (
	KindPortal      = "portal"
	KindWebSocket   = "websocket"
	KindTURN        = "turn"
	KindIssuer      = "issuer"
	KindPushGateway = "push_gateway"
)

// The causes of a Failure.
const (
	CauseNoAnswer   = "no_answer"
	CauseWrongClock = "wrong_clock"
	// CauseStorageError is that of an issuer which cannot use its database.
	CauseStorageError = "storage_error"
	// CauseNoQuorum is that of an issuer which the leader of some lighthouse group does not reach.
	CauseNoQuorum  = "no_quorum"
	CauseRefused   = "refused"
	CauseForbidden = "forbidden_peer"
	// CausePushFailure is that of a gateway whose pushes to some service all fail.
	CausePushFailure = "push_failure"
	// CauseExpiredCertificate is that of a WebSocket that browsers refuse.
	CauseExpiredCertificate = "expired_certificate"
)

// Endpoint is one thing to check.
type Endpoint struct {
	Kind    string `json:"kind"`
	Address string `json:"address"`
	// Check returns an empty cause for a working endpoint.
	Check func(context.Context) (cause, detail string) `json:"-"`
}

// Failure is an endpoint that does not work.
type Failure struct {
	Endpoint
	Cause  string `json:"cause"`
	Detail string `json:"detail"`
}

// String returns one line for an operator.
func (f Failure) String() string {
	return fmt.Sprintf("%s %s: %s (%s)", f.Kind, f.Address, f.Detail, f.Cause)
}

// ListFailures checks endpoints concurrently, and returns one failure for each address, in their order.
func ListFailures(ctx context.Context, endpoints []Endpoint) (failures []Failure) {
	results := make([]Failure, len(endpoints))
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentChecks)
	for index, endpoint := range endpoints {
		checks.Go(func() error {
			cause, detail := endpoint.Check(ctx)
			results[index] = Failure{endpoint, cause, detail}
			return nil
		})
	}
	_ = checks.Wait() // No check returns an error.
	for _, result := range results {
		isRepeated := func(other Failure) bool { return other.Kind == result.Kind && other.Address == result.Address }
		if result.Cause != "" && !slices.ContainsFunc(failures, isRepeated) {
			failures = append(failures, result)
		}
	}
	return failures
}

// NewPortalEndpoint checks a portal's UDP address with the probe by which phones choose a region. It passes if
// this host has no route to an IPv6 address.
func NewPortalEndpoint(address netip.AddrPort) Endpoint {
	return Endpoint{KindPortal, address.String(), func(ctx context.Context) (cause, detail string) {
		probe := access.Packet{Kind: access.PacketProbe, ID: access.AttachmentID(crypt.NewRandom().Uint64())}
		err := exchangeDatagrams(ctx, netip.Addr{}, address, probe.Append(nil), func(datagram []byte) bool {
			var reply access.Packet
			return reply.Parse(datagram) && (reply.Kind == access.PacketProbeReply || reply.Kind == access.PacketHomeProbeReply) && reply.ID == probe.ID
		})
		if err == nil || address.Addr().Is6() && isUnroutable(err) {
			return "", ""
		}
		return CauseNoAnswer, "it does not answer over UDP"
	}}
}

func isUnroutable(err error) bool {
	return errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT)
}

// exchangeDatagrams repeats request until isReply accepts a datagram. source may be invalid.
func exchangeDatagrams(ctx context.Context, source netip.Addr, destination netip.AddrPort, request []byte, isReply func([]byte) bool) error {
	var localAddress *net.UDPAddr
	if source.IsValid() && source.Unmap().Is4() == destination.Addr().Unmap().Is4() {
		localAddress = net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	socket, err := net.DialUDP("udp", localAddress, net.UDPAddrFromAddrPort(destination))
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	buffer := make([]byte, access.MaxPacketSize)
	for range timing.EndpointCheckAttemptCount {
		_, err = socket.Write(request)
		if err == nil {
			err = socket.SetReadDeadline(time.Now().Add(timing.EndpointCheckRetryInterval))
		}
		for err == nil {
			var size int
			size, err = socket.Read(buffer)
			if err == nil && isReply(buffer[:size]) {
				return nil
			}
		}
	}
	return err
}
