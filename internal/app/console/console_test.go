package console_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// object is one line of JSON Lines.
type object = map[string]any

// phoneProcess is a running `mist phone` that speaks JSON Lines.
type phoneProcess struct {
	*localphonetest.Process
	t       *testing.T
	address string
}

func startPhone(t *testing.T, directory string, arguments ...string) phoneProcess {
	t.Helper()
	process := localphonetest.StartProcess(t, clustertest.BuildBinary(t), append([]string{"phone", "--profile", directory}, arguments...)...)
	p := phoneProcess{Process: process, t: t}
	p.address = fmt.Sprint(p.expect("started", object{"version": 1.0})["address"])
	return p
}

func startOnlinePhone(t *testing.T, profile *client.Profile, arguments ...string) phoneProcess {
	t.Helper()
	p := startPhone(t, profile.GetDirectory(), arguments...)
	p.WaitForLine(`"state":"online"`)
	return p
}

func (p phoneProcess) send(command string, fields object) {
	p.t.Helper()
	request := object{"command": command}
	maps.Copy(request, fields)
	line, err := json.Marshal(request)
	require.NoError(p.t, err)
	p.WriteLine(string(line))
}

// run sends a command and waits for its reply, which must be "ok".
func (p phoneProcess) run(command string, fields object) {
	p.t.Helper()
	p.send(command, fields)
	p.WaitForLine(`"event":"ok","command":"` + command + `"`)
}

// expect returns the next event with the name, which must have the fields.
func (p phoneProcess) expect(name string, fields object) (event object) {
	p.t.Helper()
	require.NoError(p.t, json.Unmarshal([]byte(p.WaitForLine(`^\{"event":"` + name + `"`)[0]), &event))
	require.Subset(p.t, event, fields)
	return event
}

// runMist returns the output of a command that must exit with exitCode.
func runMist(t *testing.T, exitCode int, input string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(localphonetest.NewContext(t), clustertest.BuildBinary(t), arguments...)
	var warnings strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(input), &warnings
	output, _ := command.Output()
	require.Equal(t, exitCode, command.ProcessState.ExitCode(), "%s\n%s%s", command, output, &warnings)
	if exitCode != 0 {
		return warnings.String()
	}
	return string(output)
}

// blockUDP gives profile a directory in which every portal's UDP address is a socket that never replies.
// It returns that socket.
func blockUDP(t *testing.T, network *cluster.Cluster, profile *client.Profile) (sink *net.UDPConn) {
	t.Helper()
	output := t.TempDir()
	localphonetest.Publish(t, network, output, func(portal *topologyfile.RouterSpec) {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: portal.UDP[0].Addr().AsSlice()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		portal.UDP, sink = []netip.AddrPort{netip.MustParseAddrPort(socket.LocalAddr().String())}, socket
	})
	for _, name := range []string{authority.BootstrapFile, authority.DirectoryFile} {
		require.NoError(t, os.Rename(filepath.Join(output, name), filepath.Join(profile.GetDirectory(), name)))
	}
	return sink
}

func TestCallWithUDPBlocked(t *testing.T) {
	t.Parallel()
	network, secrets := clustertest.Start(t, cluster.Options{}), new(localphonetest.Secrets)
	hostileName := "\x1b]0;x\a\u009b2J\u202e李 " + rand.Text()
	aliceProfile, bobProfile := localphonetest.NewProfile(t, network, hostileName), localphonetest.NewProfile(t, network, rand.Text())
	sink := blockUDP(t, network, bobProfile)
	alice := startPhone(t, aliceProfile.GetDirectory(), "--local-address", secrets.AddMember(t, aliceProfile).String())
	bob := startPhone(t, bobProfile.GetDirectory(), "--local-address", secrets.AddMember(t, bobProfile).String())
	bob.WaitForLine(`"state":"online".*"transport":"websocket"`)
	_, err := sink.Read(make([]byte, 1))
	require.NoError(t, err, "the phone tries UDP first")

	secrets.Descriptions = []string{rand.Text()}
	offer := strings.Repeat(secrets.Descriptions[0], 800)[:client.MaxDescriptionSize]
	answer, update := "answer "+secrets.Descriptions[0], "update\r\n\x1b[2J"
	alice.send("call", object{"peer": " " + strings.ToUpper(bob.address) + "\n", "description": offer})
	bob.expect("incoming", object{"call": 1.0, "address": alice.address, "display_name": hostileName, "description": offer})
	alice.expect("ringing", object{"address": bob.address})
	bob.send("answer", object{"description": answer})
	alice.expect("connected", object{"description": answer})
	bob.expect("connected", nil)

	bob.run("roam", nil)
	bob.send("update", object{"description": update})
	alice.expect("updated", object{"description": update})
	bob.expect("updated", object{"description": offer})
	alice.send("hangup", nil)
	alice.expect("ended", object{"outcome": "connected", "reason": "hangup"})
	bob.expect("ended", object{"outcome": "connected", "reason": "peer_hangup"})

	require.False(t, strings.ContainsFunc(strings.ReplaceAll(alice.GetOutput()+bob.GetOutput(), "\n", ""), safetext.IsUnsafe))
	secretsPath := filepath.Join(t.TempDir(), "secrets.txt")
	require.NoError(t, secrets.WriteFile(secretsPath))
	require.Contains(t, runMist(t, 0, "", "audit", "--data-dir", network.Path, "--secrets", secretsPath, "--calls=false"), " 0 findings")
	require.NoError(t, alice.Input.Close())
	require.Zero(t, alice.Wait(localphonetest.Timeout))
	require.Zero(t, bob.Stop())
}

func TestContactsAndScreening(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	bobProfile := localphonetest.NewProfile(t, network, "Bob")
	alice, bob := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice")), startOnlinePhone(t, bobProfile)
	alice.run("add", object{"name": "Bob B", "address": bob.address})
	runMist(t, 0, "", "phone", "--profile", bobProfile.GetDirectory(), "add", "Al", alice.address)

	alice.send("call", object{"peer": "bob b"})
	bob.expect("incoming", object{"contact": "Al"})
	bob.run("reject", nil)
	alice.expect("ended", object{"contact": "Bob B", "outcome": "rejected", "reason": "declined"})

	alice.send("call", object{"peer": "bob b", "withhold": true})
	require.NotContains(t, bob.expect("incoming", object{"withheld": true}), "address")
	alice.run("cancel", nil)
	bob.expect("ended", object{"reason": "cancelled"})

	requireIgnored := func(isWithheld bool) {
		t.Helper()
		alice.send("call", object{"peer": "bob b", "withhold": isWithheld, "timeout": "1s"})
		alice.expect("ended", object{"outcome": "timed_out", "reason": "timeout"})
	}
	// The call's number shows that no earlier call has rung.
	requireRing := func(isWithheld bool, number float64) {
		t.Helper()
		alice.send("call", object{"peer": "bob b", "withhold": isWithheld})
		bob.expect("incoming", object{"call": number})
		bob.run("reject", nil)
		alice.expect("ended", object{"reason": "declined"})
	}
	alice.send("call", object{"peer": "bob b"})
	bob.expect("incoming", object{"call": 3.0})
	bob.send("block", nil)
	require.Contains(t, bob.expect("screening", object{"ignores_withheld": true})["message"], "withheld accept")
	alice.expect("ended", object{"reason": "declined"})
	requireIgnored(false)
	requireIgnored(true)
	bob.run("withheld", object{"policy": "accept"})
	requireRing(true, 4)

	bob.run("unblock", object{"peer": "al"})
	bob.run("withheld", object{"policy": "refuse"})
	requireIgnored(true)
	require.Contains(t, runMist(t, 0, "", "phone", "--profile", bobProfile.GetDirectory(), "callers", "contacts"), "Only contacts ring")
	requireRing(false, 5)
	bob.run("remove", object{"name": "al"})
	requireIgnored(false)
	bob.run("callers", object{"policy": "anyone"})
	requireRing(false, 6)

	require.Zero(t, bob.Stop())
	startPhone(t, bobProfile.GetDirectory()).expect("screening", object{"ignores_withheld": true})
}

func TestSilentCallStaysBesideANewOne(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	connected, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{
		ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenPacket("udp", "127.0.0.1:0")
			if err == nil {
				context.AfterFunc(connected, func() { _ = socket.Close() })
			}
			return socket, err
		},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed },
	})
	bob, carol := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Bob")), startOnlinePhone(t, localphonetest.NewProfile(t, network, "Carol"))
	address, err := client.ParseAddress(bob.address)
	require.NoError(t, err)
	_, err = alice.Dial(t.Context(), address, nil, client.DialOptions{})
	require.NoError(t, err)
	bob.expect("incoming", object{"call": 1.0})
	disconnect()
	bob.send("answer", nil)
	bob.expect("peer_silent", object{"call": 1.0})

	carol.send("call", object{"peer": bob.address})
	bob.expect("incoming", object{"call": 2.0})
	bob.run("answer", nil)
	bob.send("hangup", object{"call": 1})
	bob.expect("ended", object{"call": 1.0, "reason": "hangup"})
	carol.send("hangup", nil)
	bob.expect("ended", object{"call": 2.0, "reason": "peer_hangup"})
}

func TestBadInputGetsAnError(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	profile := localphonetest.NewProfile(t, network, "Alice")
	alice := startOnlinePhone(t, profile)
	for line, expected := range map[string]string{
		`call bob`:                         "one JSON object per line",
		`{"command":"dance"}`:              `unknown command "dance"`,
		`{"command":"call","pear":"x"}`:    `unknown field "pear"`,
		`{"command":"call"}`:               "call needs a peer",
		`{"command":"call","peer":"bob"}`:  "neither a contact nor an address",
		`{"command":"answer"}`:             "no call is in progress",
		`{"command":"quit"}{}`:             "text follows",
		`{"command":"roam","region":"oz"}`: "no such region",
		`{"command":"call","peer":"mist1` + strings.Repeat("a", 56) + `"}`:                                     "checksum",
		`{"command":"call","peer":"` + alice.address + `","timeout":"soon"}`:                                   `timeout is "soon"`,
		`{"command":"call","peer":"` + alice.address + `","description":"` + strings.Repeat("x", 16385) + `"}`: "16385 bytes, the limit is 16384",
		`{"command":"` + strings.Repeat("x", 1<<18) + `"}`:                                                     "longer than the limit",
	} {
		alice.WriteLine(line)
		require.Contains(t, alice.expect("error", nil)["message"], expected)
	}
	alice.send("status", object{"id": "last"})
	alice.expect("ok", object{"id": "last"})
	require.Contains(t, runMist(t, 2, "", "phone", "--profile", profile.GetDirectory()), "another phone is running")
}

func TestEnrollmentAndNewDevice(t *testing.T) {
	t.Parallel()
	network, root := clustertest.Start(t, cluster.Options{}), t.TempDir()
	oldDevice, newDevice, exportPath := filepath.Join(root, "old"), filepath.Join(root, "new"), filepath.Join(root, "export.pem")
	runPhone := func(exitCode int, input, directory string, arguments ...string) string {
		t.Helper()
		return runMist(t, exitCode, input, append([]string{"phone", "--profile", directory}, arguments...)...)
	}
	require.Contains(t, runPhone(2, "", oldDevice), "run 'mist phone create'")
	address := runPhone(0, "", oldDevice, "create")
	require.Contains(t, runPhone(2, "", oldDevice, "create"), "already has an identity")
	require.Contains(t, runPhone(2, "", oldDevice), "run 'mist phone request'")
	request := runPhone(0, "", oldDevice, "request", "Zoë", "K")
	certificate := runMist(t, 0, request, "authority", "issue-member", "--dir", network.GetAuthorityPath(), "-")
	require.Contains(t, runPhone(2, request, oldDevice, "install", "-"), "not a bootstrap file or a membership certificate")
	require.Contains(t, runPhone(0, certificate, oldDevice, "install", "-", network.GetBootstrapPath()), `membership of "Zoë K"`)
	require.Equal(t, address, runPhone(0, "", oldDevice, "address"))
	require.Contains(t, runPhone(0, `{"command":"status"}`, oldDevice), `"state":"online"`)

	runPhone(0, "", oldDevice, "export", exportPath)
	require.Contains(t, runPhone(2, "", oldDevice, "export", exportPath), "file exists")
	require.Equal(t, address, runPhone(0, "", newDevice, "import", exportPath))
	phone := startPhone(t, newDevice)
	phone.WaitForLine(`"state":"offline","reason":"superseded"`)
	phone.run("login", nil)
	require.Contains(t, runPhone(1, "", oldDevice, "logout"), "--login moves it")
	phone.run("logout", nil)
	phone.send("status", nil)
	phone.expect("status", object{"state": "offline"})
}

func TestDirectMediaIsAChoice(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	alice := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Alice"), "--direct-media")
	bob := startOnlinePhone(t, localphonetest.NewProfile(t, network, "Bob"))
	const direct = "v=0\r\nc=IN IP4 192.0.2.7\r\n"
	alice.send("call", object{"peer": bob.address, "description": direct})
	bob.expect("incoming", object{"description": direct})
	bob.send("answer", object{"description": direct})
	require.Contains(t, bob.expect("error", nil)["message"], "--direct-media")

	bob.send("ice-servers", nil)
	bob.WaitForLine(`"ice_servers":\[\{"urls":"turn:` + network.TURNAddress.String() + `","username":"\d+","credential":"\S{28}"`)
	relayed := "v=0\r\nc=IN IP4 " + network.TURNAddress.Addr().String()
	bob.send("answer", object{"description": relayed})
	alice.expect("connected", object{"description": relayed})
}

func TestWipeStopsARunningPhone(t *testing.T) {
	t.Parallel()
	profile := localphonetest.NewProfile(t, clustertest.Start(t, cluster.Options{}), "Bob")
	bob := startOnlinePhone(t, profile)
	output := runMist(t, 0, "", "phone", "--profile", profile.GetDirectory(), "wipe", "--yes")
	require.Contains(t, output, "Stopped the running phone.")
	require.Equal(t, 1, bob.Wait(localphonetest.Timeout))
	require.Contains(t, bob.GetOutput(), client.ErrProfileChanged.Error())
}
