package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
)

func TestDeclineExpiresWithoutAStepOfThePhone(t *testing.T) {
	o := operator{declines: []decline{{key: 1, expiry: clock.Now()}, {key: 2, expiry: clock.Now().Add(time.Hour)}}}
	require.False(t, o.hasDeclined(1, Address{}))
	require.True(t, o.hasDeclined(2, Address{}))
}
