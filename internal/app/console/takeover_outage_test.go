package console_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

func TestScriptFailsIfNoPortalAnswersItsTakeover(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	inputs := map[string]string{"end of input": "", "resume": `{"command":"resume"}` + "\n"}
	directories := make(map[string]string)
	for name := range inputs {
		directories[name] = localphonetest.NewProfile(t, network, "Alice").GetDirectory()
	}
	network.Kill(network.ListRouters(topology.Portal)...)
	for name, input := range inputs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runMist(t, 1, input, "phone", "--profile", directories[name], "--login"), "another device may still receive the calls")
		})
	}
}

func TestQuitOfAScriptWaitsForItsTakeoverWhileUnreachable(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	profile, portals := localphonetest.NewProfile(t, network, "Alice"), network.ListRouters(topology.Portal)
	network.Pause(portals...)
	alice := startPhone(t, profile.GetDirectory(), "--login")
	alice.WaitForLine(`"reason":"unreachable"`)
	alice.send("quit", nil)
	time.Sleep(500 * time.Millisecond) // The phone reads quit before a portal can answer.
	network.Resume(portals...)
	require.Zero(t, alice.Wait(localphonetest.Timeout))
	require.Contains(t, alice.GetOutput(), `"state":"online"`)
}

func TestCallDuringTheTakeoverOfADisplacedPhoneRings(t *testing.T) {
	t.Parallel()
	service := pushtest.Start(t)
	network := clustertest.Start(t, cluster.Options{PushServices: []string{service.URL}})
	profile, portals := localphonetest.NewProfile(t, network, "Alice"), network.ListRouters(topology.Portal)
	alice, bob := startOnlinePhone(t, profile), startOnlinePhone(t, localphonetest.NewProfile(t, network, "Bob"))
	alice.send("vapid-key", nil)
	issued := service.Subscribe(fmt.Sprint(alice.expect("vapid_key", nil)["key"]))
	alice.run("suspend", object{"endpoint": issued.Endpoint, "p256dh": issued.PublicKey, "auth": issued.AuthSecret})
	exportPath, otherDirectory := t.TempDir()+"/identity.pem", t.TempDir()+"/profile"
	runMist(t, 0, "", "phone", "--profile", profile.GetDirectory(), "export", exportPath)
	runMist(t, 0, "", "phone", "--profile", otherDirectory, "import", exportPath)
	startPhone(t, otherDirectory, "--login").WaitForLine(`"state":"online"`)
	network.Pause(portals...)
	alice.run("roam", nil) // The wake cannot use its saved route.
	alice.send("login", nil)
	alice.WaitForLine(`"reason":"unreachable"`)
	alice.run("call", object{"peer": bob.address})
	network.Resume(portals...)
	line := alice.WaitForLine(`^\{"event":"(ringing|ended)".*`)[0]
	require.NotContains(t, line, `"event":"ended"`, "the attempt has ended: %s", line)
	bob.expect("incoming", nil)
}
