package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
)

func TestMissedCallQueueHoldsABurst(t *testing.T) {
	for maxCalls, expectedCount := range map[uint16]int{0: 16, 1: 16, 100: 115} {
		p, err := Start(copyFixture(t), Options{MaxCalls: maxCalls})
		require.NoError(t, err)
		for range 200 {
			p.handleMissedCall(&phone.Event{Kind: phone.EventMissedCall})
		}
		require.Len(t, p.MissedCalls(), expectedCount)
		require.NoError(t, p.Close())
	}
}
