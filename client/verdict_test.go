package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
)

func TestUnknownVerdictKeepsTheCallsRecord(t *testing.T) {
	require.Equal(t, phone.ScreeningIgnore, VerdictIgnore.getScreening())
	require.Equal(t, phone.ScreeningDefer, VerdictDefer.getScreening())
	require.Equal(t, phone.ScreeningDefer, (VerdictDefer + 1).getScreening())
}
