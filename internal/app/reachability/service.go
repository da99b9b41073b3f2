package reachability

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// pingMarker starts a ping. The services' other datagrams start with a small version number.
const pingMarker = 0x80

const (
	checkpointOptionType   = codec.OptionBit | 0x12
	storageErrorOptionType = codec.OptionBit | 0x15
	noQuorumOptionType     = codec.OptionBit | 0x16
	pushFailureOptionType  = codec.OptionBit | 0x17
)

// ping is the request of a lighthouse (crypt.Uplink) and the reply of a service (crypt.Downlink).
type ping struct {
	nonce uint64
	// unixTime is the sender's clock.
	unixTime int64
	// faults is optional, and zero except in a reply of the issuer.
	faults enrollment.IssuerFaults
	// hasPushFailure is optional, and false except in a reply of a push gateway. It names no service, which could name a member's country.
	hasPushFailure bool
	// checkpoint is optional, and zero except in a request to the issuer.
	checkpoint enrollment.Checkpoint
}

func (p *ping) transcode(c *codec.Codec) {
	codec.Uint64(c, &p.unixTime) // Its first byte lacks codec.OptionBit.
	codec.Uint64(c, &p.nonce)
}

func (p *ping) sealDatagram(key *crypt.LayerKey, direction crypt.Direction) []byte {
	var options []byte
	if p.checkpoint != (enrollment.Checkpoint{}) {
		options = codec.AppendOption(options, checkpointOptionType, p.checkpoint[:])
	}
	if p.faults.HasStorageError {
		options = codec.AppendOption(options, storageErrorOptionType, nil)
	}
	if p.faults.LacksLeader {
		options = codec.AppendOption(options, noQuorumOptionType, nil)
	}
	if p.hasPushFailure {
		options = codec.AppendOption(options, pushFailureOptionType, nil)
	}
	return key.Seal([]byte{pingMarker}, direction, codec.Append(options, p.transcode))
}

func (p *ping) openDatagram(datagram []byte, key *crypt.LayerKey, direction crypt.Direction) bool {
	if len(datagram) == 0 || datagram[0] != pingMarker {
		return false
	}
	plaintext, isAuthentic := key.Open(nil, direction, datagram[1:])
	p.faults = enrollment.IssuerFaults{HasStorageError: codec.HasOption(plaintext, storageErrorOptionType), LacksLeader: codec.HasOption(plaintext, noQuorumOptionType)}
	p.hasPushFailure = codec.HasOption(plaintext, pushFailureOptionType)
	if value, _ := codec.FindOption(plaintext, checkpointOptionType); len(value) == len(p.checkpoint) {
		p.checkpoint = enrollment.Checkpoint(value)
	}
	return isAuthentic && codec.Parse(codec.SkipOptions(plaintext), p.transcode)
}

func derivePingKey(channelKey crypt.LayerKey) *crypt.LayerKey {
	return new(channelKey.Derive("service ping", nil))
}

// NewServiceEndpoint checks that the issuer or a push gateway runs, has channelKey, and agrees with readClock. It presents checkpoint unless that is zero.
func NewServiceEndpoint(kind string, source netip.Addr, address netip.AddrPort, channelKey crypt.LayerKey, readClock func() time.Time, checkpoint enrollment.Checkpoint) Endpoint {
	return Endpoint{kind, address.String(), func(ctx context.Context) (cause, detail string) {
		request, reply, key := ping{nonce: crypt.NewRandom().Uint64(), unixTime: readClock().Unix(), checkpoint: checkpoint}, ping{}, derivePingKey(channelKey)
		if exchangeDatagrams(ctx, source, address, request.sealDatagram(key, crypt.Uplink), func(datagram []byte) bool {
			return reply.openDatagram(datagram, key, crypt.Downlink) && reply.nonce == request.nonce
		}) != nil {
			return CauseNoAnswer, "it is down or unreachable, or lacks the file of the newest publication"
		}
		if reply.faults.HasStorageError {
			return CauseStorageError, "it cannot write its database; see its log"
		}
		if offset := time.Unix(reply.unixTime, 0).Sub(readClock()); offset.Abs() > timing.MaxServiceClockSkew {
			return CauseWrongClock, fmt.Sprintf("its clock differs from this router's by %s", offset.Round(time.Second))
		}
		if reply.faults.LacksLeader {
			return CauseNoQuorum, "a lighthouse group has no leader that reaches it, so that group's codes cannot be redeemed or canceled"
		}
		if reply.hasPushFailure {
			return CausePushFailure, "one of its push services has accepted none of its recent pushes; see its log"
		}
		return "", ""
	}}
}

// pingResponder is a service's socket that answers pings by itself.
type pingResponder struct {
	net.PacketConn
	key       *crypt.LayerKey
	readClock func() time.Time
	// getFaults returns a reply that has only its optional fields.
	getFaults func(request *ping) ping
}

// AnswerPings returns a push gateway's socket with a ReadFrom that answers the checks of lighthouses, and returns all other datagrams.
func AnswerPings(socket net.PacketConn, channelKey crypt.LayerKey, readClock func() time.Time, hasPushFailure func(now time.Time) bool) net.PacketConn {
	return &pingResponder{socket, derivePingKey(channelKey), readClock, func(*ping) ping { return ping{hasPushFailure: hasPushFailure(readClock())} }}
}

// AnswerIssuerPings is AnswerPings for the issuer. handlePing maps the time of each ping to the faults in its reply, and handleCheckpoint takes its checkpoint.
func AnswerIssuerPings(socket net.PacketConn, channelKey crypt.LayerKey, readClock func() time.Time,
	handlePing func(lighthouseTime time.Time) enrollment.IssuerFaults, handleCheckpoint func(enrollment.Checkpoint),
) net.PacketConn {
	return &pingResponder{socket, derivePingKey(channelKey), readClock, func(request *ping) ping {
		handleCheckpoint(request.checkpoint)
		return ping{faults: handlePing(time.Unix(request.unixTime, 0))}
	}}
}

func (r *pingResponder) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		size, source, err := r.PacketConn.ReadFrom(buffer)
		var request ping
		if err != nil || !request.openDatagram(buffer[:size], r.key, crypt.Uplink) {
			return size, source, err
		}
		reply := r.getFaults(&request)
		reply.nonce, reply.unixTime = request.nonce, r.readClock().Unix()
		_, _ = r.WriteTo(reply.sealDatagram(r.key, crypt.Downlink), source) // The lighthouse retransmits.
	}
}
