package distribution

import (
	"encoding/binary"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The optional field of an announcement that holds the sender's system clock, in Unix seconds.
const (
	clockOptionType = codec.OptionBit | 0x11
	clockOptionSize = 8
)

// clockExchange keeps the neighbors informed of the system clock, which may be set at any time after a handshake.
type clockExchange struct {
	readSystemClock     func() time.Time
	recordNeighborClock func(topology.RouterID, time.Time)
	// announcementTime is when all neighbors are next told.
	announcementTime clock.Time
}

// ExchangeClocks adds the time of readSystemClock to announcements, sends one every timing.WallClockCheckInterval,
// and passes the neighbors' times to recordNeighborClock. The driver calls it before the first Advance.
func (d *Distributor) ExchangeClocks(readSystemClock func() time.Time, recordNeighborClock func(topology.RouterID, time.Time)) {
	d.clocks = &clockExchange{readSystemClock: readSystemClock, recordNeighborClock: recordNeighborClock}
}

// scheduleAnnouncements returns when it must run again.
func (e *clockExchange) scheduleAnnouncements(now clock.Time, neighbors []*neighbor) clock.Time {
	if e == nil {
		return clock.Never
	}
	if now >= e.announcementTime {
		e.announcementTime = now.GetNextMultiple(timing.WallClockCheckInterval)
		for _, n := range neighbors {
			n.isReplyOwed = true
		}
	}
	return e.announcementTime
}

func (e *clockExchange) encodeOption() []byte {
	if e == nil {
		return nil
	}
	return codec.AppendOption(nil, clockOptionType, binary.BigEndian.AppendUint64(nil, uint64(e.readSystemClock().Unix())))
}

func (e *clockExchange) handleOption(sender topology.RouterID, payload []byte) {
	if value, _ := codec.FindOption(payload, clockOptionType); e != nil && len(value) == clockOptionSize {
		e.recordNeighborClock(sender, time.Unix(int64(binary.BigEndian.Uint64(value)), 0))
	}
}
