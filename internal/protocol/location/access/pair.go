package access

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// A MessagePair is its kind, the length of the first message in 2 bytes, and both messages.
const pairHeaderSize = 1 + 2

// SplitPair returns the two messages of a MessagePair, or else message and nil.
func SplitPair(message []byte) (first, second []byte) {
	if len(message) < pairHeaderSize || MessageKind(message[0]) != MessagePair {
		return message, nil
	}
	size := min(int(binary.BigEndian.Uint16(message[1:])), len(message)-pairHeaderSize)
	return message[pairHeaderSize:][:size], message[pairHeaderSize+size:]
}

// Join adds message to a waiting one that has Outgoing.AwaitsPartner, and reports whether there is one with room for it.
func (s *Sender) Join(message []byte, deadline clock.Time, isBestEffort bool) bool {
	for o := s.head; o != nil; o = o.next {
		if size := pairHeaderSize + int(o.size) + len(message); o.AwaitsPartner && o.transmissionCount == 0 && size <= MaxPacketSize-DataOverhead {
			copy(o.data[pairHeaderSize:], o.GetPacket())
			o.data[0] = byte(MessagePair)
			binary.BigEndian.PutUint16(o.data[1:], o.size)
			copy(o.data[pairHeaderSize+o.size:], message)
			o.size, o.deadline, o.AwaitsPartner = uint16(size), max(o.deadline, deadline), false
			o.IsBestEffort = o.IsBestEffort && isBestEffort
			return true
		}
	}
	return false
}
