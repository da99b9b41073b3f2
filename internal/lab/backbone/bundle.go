package backbone

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A bundle is one UDP packet between two machines. Its header holds its number among those between the two, and its age
// in microseconds. Each entry has the two router IDs, the flags, a time in microseconds since the bundle's creation,
// and a datagram with its length. The times are relative, so the machines need no common clock.
const (
	bundleHeaderSize = 4 + 4
	entryHeaderSize  = 4 + 4 + 1 + 4 + 2
	maxBundleSize    = 16 << 10

	flagReply, flagScheduled = 1, 2
)

// entry is a datagram on its way from source to destination.
type entry struct {
	source, destination topology.RouterID
	// isReply is set if destination has dialed the link.
	isReply bool
	// time is when the datagram is due if isScheduled is set, and otherwise when source sent it.
	isScheduled bool
	time        clock.Time
	payload     []byte
}

// bundle collects the entries for one machine.
type bundle struct {
	bytes        []byte
	creationTime clock.Time
	number       uint32
}

func (b *bundle) isEmpty() bool { return len(b.bytes) == 0 }

func (b *bundle) hasRoomFor(e *entry) bool {
	return len(b.bytes)+entryHeaderSize+len(e.payload) <= maxBundleSize
}

func (b *bundle) addEntry(now clock.Time, e *entry) {
	if b.isEmpty() {
		b.bytes, b.creationTime = append(b.bytes, make([]byte, bundleHeaderSize)...), now
	}
	var flags byte
	if e.isReply {
		flags |= flagReply
	}
	if e.isScheduled {
		flags |= flagScheduled
	}
	b.bytes = binary.BigEndian.AppendUint32(b.bytes, uint32(e.source))
	b.bytes = append(binary.BigEndian.AppendUint32(b.bytes, uint32(e.destination)), flags)
	b.bytes = binary.BigEndian.AppendUint32(b.bytes, uint32(e.time.Sub(b.creationTime).Microseconds()))
	b.bytes = append(binary.BigEndian.AppendUint16(b.bytes, uint16(len(e.payload))), e.payload...)
}

// finish empties the bundle, and returns its packet, which is valid until the next addEntry.
func (b *bundle) finish(now clock.Time) []byte {
	packet := b.bytes
	b.bytes, b.number = b.bytes[:0], b.number+1
	binary.BigEndian.PutUint32(packet, b.number)
	binary.BigEndian.PutUint32(packet[4:], uint32(now.Sub(b.creationTime).Microseconds()))
	return packet
}

// parseBundle returns the number of a packet, which is zero if it has no header, and its entries up to the first malformed one.
func parseBundle(arrivalTime clock.Time, packet []byte) (number uint32, entries iter.Seq[entry]) {
	if len(packet) >= bundleHeaderSize {
		number = binary.BigEndian.Uint32(packet)
	}
	decodeDuration := func(field []byte) time.Duration {
		return time.Duration(int32(binary.BigEndian.Uint32(field))) * time.Microsecond
	}
	return number, func(yield func(entry) bool) {
		for rest := packet[min(bundleHeaderSize, len(packet)):]; len(rest) >= entryHeaderSize; {
			length := int(binary.BigEndian.Uint16(rest[13:]))
			if length > min(len(rest)-entryHeaderSize, link.MaxPacketSize) || !yield(entry{
				source: topology.RouterID(binary.BigEndian.Uint32(rest)), destination: topology.RouterID(binary.BigEndian.Uint32(rest[4:])),
				isReply: rest[8]&flagReply != 0, isScheduled: rest[8]&flagScheduled != 0,
				time: arrivalTime.Add(decodeDuration(rest[9:]) - decodeDuration(packet[4:])), payload: rest[entryHeaderSize:][:length],
			}) {
				return
			}
			rest = rest[entryHeaderSize+length:]
		}
	}
}
