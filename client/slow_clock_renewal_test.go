package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestRegisteredPhoneWithASlowClockRequestsARenewal(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	member := localphonetest.LogIn(t, clustertest.Start(t, cluster.Options{}), "Alice", client.Options{})
	isRenewing, err := member.CheckMembershipNearExpiry(6 * day)
	require.NoError(t, err)
	require.False(t, isRenewing)
	isRenewing, err = member.CheckMembershipNearExpiry(day)
	require.NoError(t, err)
	require.True(t, isRenewing)
}
