package audit

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// radioIdleTimeout is the silence after which a cellular radio must start again.
const radioIdleTimeout = 10 * time.Second

// linkConditions describes the access link and the handset of a phone.
type linkConditions struct {
	roundTrip time.Duration
	// radioStartDelay holds what the phone sends after a wake, or after radioIdleTimeout without a packet.
	radioStartDelay time.Duration
	// lostResponseCount handshake responses of each wake are lost.
	lostResponseCount int
	wallClockOffset   time.Duration
}

// accessLink emulates linkConditions. The zero value changes no packet.
type accessLink struct {
	linkConditions
	// activityTime is that of the latest packet, or zero before the first.
	activityTime, radioReadyTime clock.Time
	remainingLossCount           int
}

// startWake applies the conditions of a wake to the next packets.
func (l *accessLink) startWake(now clock.Time) {
	l.activityTime, l.radioReadyTime, l.remainingLossCount = now, now.Add(l.radioStartDelay), l.lostResponseCount
}

// recordTransmission returns the delay of a packet that the phone sends now. It includes the delay of the reply.
func (l *accessLink) recordTransmission(now clock.Time) time.Duration {
	if l.activityTime != 0 && now.Sub(l.activityTime) > radioIdleTimeout {
		l.radioReadyTime = now.Add(l.radioStartDelay)
	}
	l.activityTime = now
	return max(l.radioReadyTime, now).Sub(now) + l.roundTrip
}

// recordArrival reports whether the link delivers data to the phone.
func (l *accessLink) recordArrival(now clock.Time, data []byte) (isDelivered bool) {
	l.activityTime = now
	var packet access.Packet
	if l.remainingLossCount > 0 && packet.Parse(data) && packet.Kind == access.PacketResponse {
		l.remainingLossCount--
		return false
	}
	return true
}

func (l *accessLink) readWallClock() time.Time { return time.Now().Add(l.wallClockOffset) }
