package issuer

import (
	"maps"
	"net"
	"time"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxLeaderCount exceeds the number of lighthouses of any topology.
const maxLeaderCount = 4096

// leader is the source of a recent poll.
type leader struct {
	address  net.Addr
	slots    *enrollment.SlotSet
	pollTime time.Time
}

// leaderTable holds the leaders of the lighthouse groups, by address. Several may claim one slot, and each then gets its rows.
type leaderTable map[string]leader

func (t leaderTable) recordPoll(now time.Time, address net.Addr, slots *enrollment.SlotSet) {
	if _, isKnown := t[address.String()]; isKnown || len(t) < maxLeaderCount {
		t[address.String()] = leader{address, slots, now}
	}
}

func (t leaderTable) removeExpired(now time.Time) {
	maps.DeleteFunc(t, func(_ string, l leader) bool { return now.Sub(l.pollTime) > timing.IssuerPollLifetime })
}

func (t leaderTable) coversAllSlots() bool {
	for index := range len(enrollment.SlotSet{}) {
		var covered byte
		for _, l := range t {
			covered |= l.slots[index]
		}
		if covered != 0xff {
			return false
		}
	}
	return true
}
