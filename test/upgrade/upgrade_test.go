// Package upgrade follows the steps of CHANGELOG.md on networks and phones that each earlier release has created.
package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/turnserver"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

// members is the state of the phones before an upgrade.
type members struct {
	aliceAddress, bobAddress string
	bobVersion               uint64
}

func (d *deployment) readRegistrationVersion(profile string) uint64 {
	var state struct {
		Version uint64 `json:"binding_version"`
	}
	require.NoError(d.t, json.Unmarshal([]byte(d.readFile(profile, "state.json")), &state))
	return state.Version
}

// createMembers deploys the network with Alice, Bob, a device that Bob has left, and a revoked member.
func (d *deployment) createMembers(startServices ...func()) members {
	d.signTopology("sign")
	for _, startService := range startServices {
		startService()
	}
	m := members{aliceAddress: d.admitMember("alice"), bobAddress: d.admitMember("bob-displaced")}
	d.runMist("authority", "revoke-member", d.admitMember("revoked"))
	d.signTopology("sign")
	d.startServers()
	d.waitForVersion(2)
	d.logIn("bob-displaced").Stop()
	d.runPhone("bob-displaced", "export", "identity.pem")
	d.runPhone("bob", "import", "identity.pem")
	d.runPhone("bob", "add", "Alice", m.aliceAddress)
	d.runPhone("alice", "add", "Bob", m.bobAddress)
	alice, bob := d.logIn("alice"), d.logIn("bob", "--login")
	completeCall(alice, "bob", func() *localphonetest.Process { return bob })
	alice.Stop()
	bob.Stop()
	m.bobVersion = d.readRegistrationVersion("bob")
	return m
}

// completeCall requires that the callee shows the caller as its contact Alice.
func completeCall(caller *localphonetest.Process, contact string, getCallee func() *localphonetest.Process) {
	caller.WriteLine(fmt.Sprintf(`{"command":"call","peer":%q}`, contact))
	callee := getCallee()
	callee.WaitForLine(`"event":"incoming".*"contact":"Alice"`)
	callee.WriteLine(`{"command":"answer"}`)
	caller.WaitForLine(`"event":"connected"`)
	caller.WriteLine(`{"command":"hangup"}`)
	callee.WaitForLine(`"event":"ended"`)
}

func (d *deployment) requireMembersKept(m members) {
	for profile, reason := range map[string]string{"bob-displaced": "superseded", "revoked": "denied"} {
		refused := d.startPhone(profile)
		refused.WaitForLine(fmt.Sprintf(`"reason":%q`, reason))
		refused.Stop()
	}
	require.Equal(d.t, []string{m.aliceAddress, m.bobAddress}, []string{d.runPhone("alice", "address"), d.runPhone("bob", "address")})
	alice, bob := d.logIn("alice"), d.logIn("bob")
	completeCall(alice, "bob", func() *localphonetest.Process { return bob })
	alice.Stop()
	bob.Stop()
	require.Greater(d.t, d.readRegistrationVersion("bob"), m.bobVersion)
}

// buildExample builds the release's example program with the current SDK. edits holds pairs of old and new source text.
func (d *deployment) buildExample(sourceDirectory string, edits ...string) (program string) {
	const path = "client/example/main.go"
	source, err := os.ReadFile(filepath.Join(sourceDirectory, path))
	require.NoError(d.t, err)
	edited := d.writeFile("example.go", strings.NewReplacer(edits...).Replace(string(source)))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{moduletest.GetPath(d.t, path): edited}})
	require.NoError(d.t, err)
	program = filepath.Join(d.t.TempDir(), "example")
	runCommand(d.t, moduletest.GetPath(d.t, "."), "go", "build", "-buildvcs=false", "-overlay", d.writeFile("overlay.json", string(overlay)), "-o", program, "./client/example")
	return program
}

// requireExampleCalls returns the output of the caller and of the callee.
func (d *deployment) requireExampleCalls(program string, m members) (callerOutput, calleeOutput string) {
	callee := localphonetest.StartProcess(d.t, program, d.getPath("bob"))
	callee.WaitForLine("online as")
	callerOutput = runCommand(d.t, d.directory, program, "alice", m.bobAddress)
	require.Contains(d.t, callerOutput, "connected")
	require.Zero(d.t, callee.Wait(localphonetest.Timeout))
	return callerOutput, callee.GetOutput()
}

// requireHostCandidatesNeedDirectMedia gives the example SDP with host candidates, which b191f84 sent unchanged.
func (d *deployment) requireHostCandidatesNeedDirectMedia(sourceDirectory string, m members) {
	quoteDescription := func(address string) string {
		return strconv.Quote(strings.ReplaceAll("v=0\r\no=- 1 1 IN IP4 ADDRESS\r\ns=-\r\nt=0 0\r\nm=audio 5004 UDP/TLS/RTP/SAVPF 0\r\nc=IN IP4 ADDRESS\r\n"+
			"a=candidate:1 1 udp 2130706431 ADDRESS 5004 typ host\r\n", "ADDRESS", address))
	}
	offer, answer := quoteDescription("192.0.2.1"), quoteDescription("192.0.2.2")
	edits := []string{`"the caller's description"`, offer, `"the callee's description"`, answer}
	refusal, err := exec.CommandContext(d.t.Context(), d.buildExample(sourceDirectory, edits...), d.getPath("alice"), m.bobAddress).CombinedOutput()
	require.Error(d.t, err)
	require.Contains(d.t, string(refusal), "Options.DirectMedia")

	edits = append(edits, "client.Options{}", "client.Options{DirectMedia: true}")
	callerOutput, calleeOutput := d.requireExampleCalls(d.buildExample(sourceDirectory, edits...), m)
	require.Contains(d.t, callerOutput, answer)
	require.Contains(d.t, calleeOutput, offer)
}

// listTURNServer returns the function that starts the server once the topology is signed.
func (d *deployment) listTURNServer() (start func()) {
	address := drawEndpoint()
	d.topology += fmt.Sprintf("[[turn_server]]\nurls = [%q]\n", turnserver.ListURLs(address)[0])
	return func() { d.t.Cleanup(turntest.StartPion(d.t, address, strings.TrimSpace(d.readFile("turn.secret")))) }
}

func (d *deployment) publishUpdate(expectedVersion int) {
	d.signTopology("publish")
	d.runMist("router", "submit", "--admin", d.adminAddresses["spine-0"], "topology.update")
	d.waitForVersion(expectedVersion)
}

func TestUpgradeFromB191f84(t *testing.T) {
	t.Parallel()
	binary, sourceDirectory := buildRelease(t, "b191f84")
	d := newDeployment(t, binary)
	m := d.createMembers()

	d.binary = clustertest.BuildBinary(t)
	startTURNServer := d.listTURNServer()
	d.signTopology("sign")
	startTURNServer()
	d.upgradeServers(d.binary, 3)

	d.requireMembersKept(m)
	d.publishUpdate(4)
	d.requireExampleCalls(d.buildExample(sourceDirectory), m)
	d.requireHostCandidatesNeedDirectMedia(sourceDirectory, m)
}

func suspendPhone(phone *localphonetest.Process, subscription *pushtest.Subscription) {
	phone.WriteLine(fmt.Sprintf(`{"command":"suspend","endpoint":%q,"p256dh":%q,"auth":%q}`, subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret))
	phone.WaitForLine(`"state":"suspended"`)
	phone.Stop()
}

// listPushGateway returns the gateway's push service.
func (d *deployment) listPushGateway() *pushtest.Service {
	service := pushtest.Start(d.t)
	d.topology += fmt.Sprintf("[push]\nservices = [%q]\ncontact = \"mailto:operator@example.org\"\n[[push.gateway]]\naddress = %q\n", service.URL, drawEndpoint())
	d.servers = append(d.servers, []string{"push-gateway", "--config", d.getPath("push-gateway.json")})
	return service
}

func subscribePhone(phone *localphonetest.Process, service *pushtest.Service) *pushtest.Subscription {
	phone.WriteLine(`{"command":"vapid-key"}`)
	return service.Subscribe(phone.WaitForLine(`"key":"([^"]+)"`)[1])
}

// createServices is createMembers for a network with TURN, an issuer and a push gateway. It adds Carol, who is suspended.
func (d *deployment) createServices() (m members, invitationCode string, subscription *pushtest.Subscription) {
	startTURNServer, service := d.listTURNServer(), d.listPushGateway()
	d.topology += fmt.Sprintf("[issuer]\naddress = %q\n", drawEndpoint())
	d.servers = append(d.servers, []string{"issuer", "serve", "--config", d.getPath("issuer.json"), "--database", d.getPath("issuer.db")})
	m = d.createMembers(startTURNServer)
	invitationCode = strings.Fields(d.runMist("issuer", "invite", "Dave"))[0]
	d.runPhone("alice", "add", "Carol", d.admitMember("carol"))
	d.runPhone("carol", "add", "Alice", m.aliceAddress)
	carol := d.logIn("carol")
	subscription = subscribePhone(carol, service)
	suspendPhone(carol, subscription)
	return m, invitationCode, subscription
}

// wakeCarol calls the suspended Carol, and suspends her again.
func (d *deployment) wakeCarol(alice *localphonetest.Process, subscription *pushtest.Subscription) {
	var carol *localphonetest.Process
	completeCall(alice, "carol", func() *localphonetest.Process {
		localphonetest.Receive(d.t, subscription.Messages)
		carol = d.startPhone("carol")
		return carol
	})
	suspendPhone(carol, subscription)
}

func TestUpgradeFromB33afc4(t *testing.T) {
	t.Parallel()
	binary, sourceDirectory := buildRelease(t, "b33afc4")
	d := newDeployment(t, binary)
	m, code, subscription := d.createServices()

	d.upgradeServers(clustertest.BuildBinary(t), 2)
	d.publishUpdate(3)

	// The first wake uses the token and the record of the release, and the second their successors.
	alice := d.logIn("alice")
	for range 2 {
		d.wakeCarol(alice, subscription)
	}
	alice.Stop()
	d.logIn("dave", "--bootstrap", d.getPath("bootstrap.pem"), "--invitation", code)
	d.requireMembersKept(m)
	d.requireExampleCalls(d.buildExample(sourceDirectory), m)
}
