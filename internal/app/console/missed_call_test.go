package console_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestExitReportsQueuedMissedCalls(t *testing.T) {
	t.Parallel()
	service, ctx := pushtest.Start(t), localphonetest.NewContext(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	key, err := bob.GetVAPIDKey()
	require.NoError(t, err)
	issued := service.Subscribe(key)
	require.NoError(t, bob.Suspend(ctx, client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}))
	call, err := alice.Dial(ctx, bob.GetAddress(), nil, client.DialOptions{Timeout: 2 * time.Second})
	require.NoError(t, err)
	localphonetest.Receive(t, issued.Messages)
	<-call.Done()
	time.Sleep(time.Second) // The invite's age then exceeds its timeout.
	require.NoError(t, bob.Resume(ctx))
	require.Eventually(t, func() bool { return len(bob.MissedCalls()) == 1 }, localphonetest.Timeout, 10*time.Millisecond)

	store, err := contacts.Open(bob.Profile)
	require.NoError(t, err)
	cancelledCtx, cancel := context.WithCancel(ctx)
	cancel()
	var output strings.Builder
	config := console.Config{Profile: bob.Profile, Contacts: store, Phone: bob.Phone, IsJSON: true, Output: &output}
	require.NoError(t, console.Run(cancelledCtx, config, console.NewLineReader(strings.NewReader(""))))
	require.Equal(t, 1, strings.Count(output.String(), `"event":"missed"`), output.String())
}
