package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestPostponedDeadlineLeavesEnoughLifetimeAndRaisesTheAgeAsMuch(t *testing.T) {
	arrivalTime, now := clock.Time(time.Hour), clock.Time(time.Hour+time.Minute)
	for lifetime := time.Duration(0); lifetime <= timing.CoreLifetime; lifetime += 100 * time.Millisecond {
		invite := heldInvite{header: recentDelivery{sendTime: arrivalTime, deadline: arrivalTime.Add(lifetime)}}
		header, expectedLifetime := invite.postponeDeadline(now), lifetime
		if lifetime < timing.MinStaleLifetime {
			expectedLifetime = timing.CoreLifetime
		}
		require.Equal(t, expectedLifetime, header.deadline.Sub(now))
		require.GreaterOrEqual(t, header.delivery.Age, header.deadline.Sub(invite.header.deadline))
		require.True(t, header.delivery.IsStale)
	}
}
