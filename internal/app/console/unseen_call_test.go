package console_test

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestLogoutCommandLeavesCallsForTheNextLogin(t *testing.T) {
	t.Parallel()
	service, ctx := pushtest.Start(t), localphonetest.NewContext(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
	key, err := bob.GetVAPIDKey()
	require.NoError(t, err)
	issued := service.Subscribe(key)
	require.NoError(t, bob.Suspend(ctx, client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}))
	require.NoError(t, bob.Close())
	call, err := alice.Dial(ctx, bob.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	localphonetest.Receive(t, issued.Messages)

	runMist(t, 0, "", "phone", "--profile", bob.GetDirectory(), "logout")
	require.NoError(t, call.Cancel())
	startPhone(t, bob.Profile.GetDirectory(), "--login").WaitForLine(`"event":"(missed|incoming)".*` + call.GetID().String())
}

func TestCallIsReportedLaterIfTheOutputFails(t *testing.T) {
	t.Parallel()
	network, ctx := clustertest.Start(t, cluster.Options{}), localphonetest.NewContext(t)
	alice, bobProfile := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.NewProfile(t, network, "Bob")
	bob := exec.CommandContext(ctx, clustertest.BuildBinary(t), "phone", "--profile", bobProfile.GetDirectory())
	_, err := bob.StdinPipe()
	require.NoError(t, err)
	output, err := bob.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, bob.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), `"state":"online"`); {
		require.True(t, lines.Scan())
	}
	require.NoError(t, output.Close())

	call, err := alice.Dial(ctx, bobProfile.GetAddress(), nil, client.DialOptions{})
	require.NoError(t, err)
	require.Error(t, bob.Wait())
	localphonetest.Receive(t, call.Done())
	startPhone(t, bobProfile.GetDirectory()).expect("missed", object{"call_id": call.GetID().String()})
}
