package sipgateway_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const (
	sampleRate     = 8000
	waveHeaderSize = 44

	// baresipConfig plays a file as the microphone, and records what arrives.
	baresipConfig = `module_path /usr/lib/baresip/modules
sip_listen 127.0.0.1:0
net_interface %[2]s
audio_source aufile,%[1]s/tone.wav
audio_player aubridge,speaker
audio_alert aubridge,ringer
snd_path %[1]s
module stdio.so
module g711.so
module aufile.so
module aubridge.so
module sndfile.so
module_tmp account.so
module_app menu.so
`
)

type baresip struct {
	*localphonetest.Process
	gateway   gatewayProcess
	directory string
	userName  string
	// frequency is that of the tone which it sends, in Hz.
	frequency float64
	// bindingCount is the number of contacts in the response to its first REGISTER.
	bindingCount string
}

func startBaresip(t *testing.T, path, transport string, gateway gatewayProcess, frequency float64, arguments ...string) baresip {
	t.Helper()
	password, err := sipgateway.LoadPassword(gateway.profile)
	require.NoError(t, err)
	directory, userName := t.TempDir(), fmt.Sprintf("user-%x", gateway.ip.AsSlice())
	for name, contents := range map[string][]byte{
		"config":   fmt.Appendf(nil, baresipConfig, directory, gateway.ip),
		"accounts": fmt.Appendf(nil, "<sip:%[4]s@%[1]s>;outbound=\"sip:%[1]s;transport=%[3]s\";auth_pass=%[2]s\n", gateway.address, password, transport, userName),
		"tone.wav": encodeTone(t, frequency),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
	}
	process := localphonetest.StartProcess(t, path, append(arguments, "-f", directory)...)
	bindingCount := process.WaitForLine(`200 OK.*\b(\d+) binding`)[1]
	return baresip{process, gateway, directory, userName, frequency, bindingCount}
}

// encodeTone returns a WAV file that outlasts the test, because baresip hangs up at its end.
func encodeTone(t *testing.T, frequency float64) (file []byte) {
	t.Helper()
	samples := make([]int16, 300*sampleRate)
	for index := range samples {
		samples[index] = int16(10000 * math.Sin(2*math.Pi*frequency*float64(index)/sampleRate))
	}
	for _, field := range []any{
		[]byte("RIFF"), uint32(waveHeaderSize - 8 + 2*len(samples)), []byte("WAVEfmt "), uint32(16), []uint16{1, 1},
		[]uint32{sampleRate, 2 * sampleRate}, []uint16{2, 16}, []byte("data"), uint32(2 * len(samples)), samples,
	} {
		var err error
		file, err = binary.Append(file, binary.LittleEndian, field)
		require.NoError(t, err)
	}
	return file
}

// hasReceivedTone reports whether the last 200 ms of the received audio have frequency, by their zero
// crossings.
func (b baresip) hasReceivedTone(frequency float64) bool {
	const sampleCount = sampleRate / 5
	paths, _ := filepath.Glob(filepath.Join(b.directory, "dump-*-dec.wav"))
	if len(paths) == 0 {
		return false
	}
	file, err := os.ReadFile(paths[0])
	if err != nil || len(file) < waveHeaderSize+2*sampleCount {
		return false
	}
	crossingCount, end := 0, len(file)&^1
	for offset := end - 2*sampleCount + 2; offset < end; offset += 2 {
		crossingCount += int((file[offset+1] ^ file[offset-1]) >> 7)
	}
	return math.Abs(float64(crossingCount)/2*sampleRate/sampleCount-frequency) < frequency/20
}

func requireTones(t *testing.T, alice, bob baresip) {
	t.Helper()
	require.Eventually(t, func() bool { return alice.hasReceivedTone(bob.frequency) && bob.hasReceivedTone(alice.frequency) },
		localphonetest.Timeout, 20*time.Millisecond)
}

func (b baresip) ring(callee baresip) {
	b.WriteLine("/dial " + callee.gateway.profile.GetAddress().String())
	callee.WaitForLine(`Incoming call from: .*` + b.gateway.profile.GetAddress().String())
	b.WaitForLine(`180 Ringing`)
}

func TestBaresip(t *testing.T) {
	t.Parallel()
	path := localphonetest.RequireProgram(t, "baresip", "baresip-core")
	network, secrets := clustertest.Start(t, cluster.Options{}), new(localphonetest.Secrets)
	alice := startBaresip(t, path, "udp", startGatewayProcess(t, network, secrets), 440)
	bob := startBaresip(t, path, "tcp", startGatewayProcess(t, network, secrets), 1100)
	require.Equal(t, []string{"1", "1"}, []string{alice.bindingCount, bob.bindingCount})

	t.Log("a call with audio in both directions, and a re-INVITE from each side")
	alice.ring(bob)
	bob.WriteLine("/accept")
	alice.WaitForLine(`Call established`)
	bob.WaitForLine(`Call established`)
	requireTones(t, alice, bob)
	for _, pair := range [][2]baresip{{alice, bob}, {bob, alice}} {
		pair[0].WriteLine("/reinvite")
		pair[1].WaitForLine(`got re-INVITE \(SDP Offer\)`)
		pair[0].WaitForLine(`stream: update 'audio'`)
	}
	bob.WriteLine("/hangup")
	alice.WaitForLine(`session closed`)

	t.Log("cancel")
	alice.ring(bob)
	alice.WriteLine("/hangup")
	bob.WaitForLine(`session closed`)
	bob.gateway.WaitForLine(`call ended.*reason=cancelled`)

	t.Log("reject")
	alice.ring(bob)
	bob.WriteLine("/hangup")
	alice.WaitForLine(`session closed: 603 Decline`)

	t.Log("busy")
	carol := localphonetest.LogIn(t, network, "Carol", client.Options{})
	bob.WriteLine("/dial " + carol.GetAddress().String())
	offer := localphonetest.Receive(t, carol.Incoming()).GetPeerDescription()
	alice.WriteLine("/dial " + bob.gateway.profile.GetAddress().String())
	alice.WaitForLine(`session closed: 486 Busy Here`)

	// The origin has a random session ID. Common lines are also in the binary's compression dictionary.
	origin := regexp.MustCompile(`o=- \d+ \d+`).Find(offer)
	require.NotEmpty(t, origin)
	secrets.Descriptions = []string{string(origin)}
	secrets.RequireCleanAudit(t, network)
}

func (b baresip) connectCall(callee baresip) {
	b.ring(callee)
	callee.WriteLine("/accept")
	b.WaitForLine(`Call established`)
	callee.WaitForLine(`Call established`)
}

func TestBaresipCrashes(t *testing.T) {
	t.Parallel()
	path := localphonetest.RequireProgram(t, "baresip", "baresip-core")
	network := clustertest.Start(t, cluster.Options{})
	for _, transport := range []string{"udp", "tcp"} {
		t.Run(transport, func(t *testing.T) {
			t.Parallel()
			secrets := new(localphonetest.Secrets)
			alice := startBaresip(t, path, transport, startGatewayProcess(t, network, secrets), 440)
			bob := startBaresip(t, path, transport, startGatewayProcess(t, network, secrets), 1100)
			carol := localphonetest.LogIn(t, network, "Carol", client.Options{})

			t.Log("the gateway restarts in a call")
			alice.connectCall(bob)
			require.Eventually(t, func() bool {
				contents, _ := os.ReadFile(filepath.Join(bob.gateway.profile.GetDirectory(), "sip-state.json"))
				return bytes.Contains(contents, []byte("local_tag")) && !bytes.Contains(contents, []byte(alice.gateway.profile.GetAddress().String()))
			}, localphonetest.Timeout, 20*time.Millisecond)
			bob.gateway.Kill()
			bob.gateway.startProcess(t)
			bob.WaitForLine(`session closed`)
			alice.WriteLine("/hangup")

			t.Log("both gateways restart during a ring")
			alice.ring(bob)
			for _, softphone := range []*baresip{&alice, &bob} {
				require.Eventually(t, func() bool {
					contents, _ := os.ReadFile(filepath.Join(softphone.gateway.profile.GetDirectory(), "sip-state.json"))
					return bytes.Contains(contents, []byte(`"invites"`))
				}, localphonetest.Timeout, 20*time.Millisecond)
				softphone.gateway.Kill()
			}
			alice.gateway.startProcess(t)
			alice.WaitForLine(`session closed: 487`)
			bob.gateway.startProcess(t)
			bob.WaitForLine(`session closed`)

			t.Log("the softphone answers while its gateway is down")
			alice.ring(bob)
			require.Eventually(t, func() bool {
				contents, _ := os.ReadFile(filepath.Join(bob.gateway.profile.GetDirectory(), "sip-state.json"))
				return bytes.Contains(contents, []byte(`"early_dialog"`))
			}, localphonetest.Timeout, 20*time.Millisecond)
			bob.gateway.Kill()
			bob.WriteLine("/accept")
			bob.WaitForLine(`(?i)answering call`)
			bob.gateway.startProcess(t)
			bob.WaitForLine(`session closed: Connection reset`)
			alice.WriteLine("/hangup")

			t.Log("the softphone restarts in a call")
			alice.connectCall(bob)
			bob.Kill()
			bob = startBaresip(t, path, transport, bob.gateway, bob.frequency)
			alice.WaitForLine(`session closed`)
			bob.gateway.WaitForLine(`call ended`)
			alice.connectCall(bob)
			alice.WriteLine("/hangup")
			bob.gateway.WaitForLine(`call ended`)

			t.Log("the softphone exits without unregistering")
			bob.Kill()
			call, err := carol.Dial(t.Context(), bob.gateway.profile.GetAddress(), []byte("offer"), shortAttempt)
			require.NoError(t, err)
			bob.gateway.WaitForLine(`incoming call`)
			requireSwitchedOff(t, call)
		})
	}
}

// TestPBXCallsBaresip plays a PBX with SIPp: an offerless INVITE, a hold by UPDATE, and an offerless resume.
func TestPBXCallsBaresip(t *testing.T) {
	t.Parallel()
	baresipPath, sippPath := localphonetest.RequireProgram(t, "baresip", "baresip-core"), localphonetest.RequireProgram(t, "sipp", "sip-tester")
	network, secrets := clustertest.Start(t, cluster.Options{}), new(localphonetest.Secrets)
	bob, gateway := startBaresip(t, baresipPath, "udp", startGatewayProcess(t, network, secrets), 440), startGatewayProcess(t, network, secrets)
	password, err := sipgateway.LoadPassword(gateway.profile)
	require.NoError(t, err)
	scenario, err := filepath.Abs("testdata/pbx.xml")
	require.NoError(t, err)
	callee := bob.gateway.profile.GetAddress().String()
	pbx := startSIPp(t, sippPath, localphone.DrawLoopbackAddress(), "-sf", scenario, "-m", "1", "-t", "t1",
		"-s", callee, "-au", "pbx", "-ap", password, "-auth_uri", callee+"@"+gateway.address, gateway.address)
	bob.WaitForLine(`Incoming call`)
	bob.WriteLine("/accept")
	bob.WaitForLine(`Call established`)
	bob.WaitForLine(`got re-INVITE \(SDP Offer\)`)
	bob.WaitForLine(`got re-INVITE \(SDP Offer\)`)
	bob.WriteLine("/hangup")
	require.Zero(t, pbx.Wait(localphonetest.Timeout))
}

func TestBaresipShowsACallFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	path := localphonetest.RequireProgram(t, "baresip", "baresip-core")
	network := clustertest.Start(t, cluster.Options{})
	gateway, caller := startGatewayProcess(t, network, new(localphonetest.Secrets)), localphonetest.LogIn(t, network, "Caller", client.Options{})
	call, err := caller.Dial(t.Context(), gateway.profile.GetAddress(), []byte("offer"), shortAttempt)
	require.NoError(t, err)
	requireSwitchedOff(t, call)
	startBaresip(t, path, "udp", gateway, 440).WaitForLine(`Missed call from \(not a contact\) Caller at `)
}
