package operations

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/mobile"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// distributeTopology returns once every router runs n.spec, and every portal serves its directory.
func (n *network) distributeTopology() {
	n.t.Helper()
	n.publishUpdate()
	n.submitUpdate(n.Routers[0])
	signer, err := n.ReadAuthority()
	require.NoError(n.t, err)
	for _, router := range n.Routers {
		n.waitForReport(router.AdminAddress, func(t require.TestingT, report *status.Report) {
			require.Equal(t, signer.GetNetwork().Version, report.Updates["topology"])
			require.True(t, router.Level != topology.Portal || report.DirectoryVersion == signer.GetNetwork().DirectoryVersion)
		})
	}
}

func (n *network) drawEndpoint() netip.AddrPort {
	n.lastAddress = n.lastAddress.Next()
	return netip.AddrPortFrom(n.lastAddress, n.Routers[0].Address.Port())
}

func (n *network) listIssuer(lifetime time.Duration) {
	n.spec.Issuer = &topologyfile.IssuerSpec{Address: n.drawEndpoint(), MembershipLifetime: tomlfile.Duration{Duration: lifetime}, HasRoster: true}
	n.distributeTopology()
}

func (n *network) getIssuerArguments(arguments ...string) []string {
	return append([]string{"issuer", "--config", filepath.Join(n.Path, servicefile.IssuerName), "--database", filepath.Join(n.Path, "issuer.db")}, arguments...)
}

func (n *network) startIssuer(flags ...string) *localphonetest.Process {
	process := localphonetest.StartProcess(n.t, clustertest.BuildBinary(n.t), append(n.getIssuerArguments("serve"), flags...)...)
	process.WaitForLine("issuer started")
	return process
}

func (n *network) inviteMember(name string) (code string) {
	return strings.Fields(mustRunMist(n.t, n.getIssuerArguments("invite", name)...))[0]
}

func (n *network) startInvitedPhone(directory, code string, flags ...string) *localphonetest.Process {
	arguments := []string{"phone", "--profile", directory, "--bootstrap", n.GetBootstrapPath(), "--invitation", code}
	return localphonetest.StartProcess(n.t, clustertest.BuildBinary(n.t), append(arguments, flags...)...)
}

func writeTemporaryFile(t *testing.T, contents string) (path string) {
	path = filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

// callFromConsole completes a call, and returns the name that the callee saw.
func callFromConsole(t *testing.T, caller *localphonetest.Process, callee localphonetest.Member) string {
	caller.WriteLine(`{"command":"call","peer":"` + callee.GetAddress().String() + `"}`)
	incoming := localphonetest.Receive(t, callee.Incoming())
	require.NoError(t, incoming.Answer(localphonetest.NewContext(t), nil))
	caller.WaitForLine(`"event":"connected"`)
	require.NoError(t, incoming.HangUp(localphonetest.NewContext(t)))
	caller.WaitForLine(`"event":"ended"`)
	return incoming.GetPeer().DisplayName
}

func TestInvitationLeadsToACallWithOneCommand(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	callee := localphonetest.NewProfile(t, n.Cluster, "callee")
	n.listIssuer(0)
	n.startIssuer()
	batch := mustRunMist(t, n.getIssuerArguments("invite", "--file", writeTemporaryFile(t, "\uFEFFname\tnote\r\nЗоя Example\tnorth\r\n\r\nЗоя Example\tsouth\r\n"))...)
	require.Equal(t, 2, strings.Count(batch, "\n"))
	code, directory, source := strings.Fields(batch)[0], t.TempDir(), localphone.DrawLoopbackAddress()
	member := localphonetest.Member{Profile: callee, Phone: localphonetest.StartPhone(t, callee, client.Options{})}
	require.NoError(t, member.Login(localphonetest.NewContext(t)))

	caller := n.startInvitedPhone(directory, code, "--local-address", source.String())
	require.Equal(t, "Зоя Example", callFromConsole(t, caller, member))

	profile, err := client.OpenProfile(directory)
	require.NoError(t, err)
	require.NoError(t, profile.InstallMembership(readFile(t, directory, "membership.pem")))
	var secrets localphonetest.Secrets
	secrets.AddMember(t, profile)
	parsed, err := enrollment.ParseCode(code)
	require.NoError(t, err)
	codeID := parsed.Secret.GetID()
	// The rule for display names is the one for codes: no router below the lighthouses may hold them.
	secrets.Addresses[0], secrets.DisplayNames = source, append(secrets.DisplayNames, code, string(parsed.Secret[:]), string(codeID[:]))
	secrets.RequireCleanAudit(t, n.Cluster)

	n.startInvitedPhone(t.TempDir(), code).WaitForLine("refused the invitation code")
	n.startInvitedPhone(t.TempDir(), code[1:]).WaitForLine("has a typo")

	// The phone is lost: the roster yields its address, and the list alone revokes it.
	roster := n.runAuthority("read-roster", writeTemporaryFile(t, mustRunMist(t, n.getIssuerArguments("export-roster")...)))
	require.Equal(t, profile.GetAddress().String()+"\tЗоя Example\tnorth\n", roster)
	n.runAuthority("revoke-member", "--file", writeTemporaryFile(t, roster))
	n.runAuthority("publish-revocations", "--output", n.Path)
	n.distributeRevocations(1)
	caller.WriteLine(`{"command":"call","peer":"` + callee.GetAddress().String() + `"}`)
	caller.WaitForLine(`"reason":"denied"`)
}

// relayDatagram sends datagram to issuer from a new socket, and every reply from proxy to lighthouse.
func relayDatagram(t *testing.T, proxy *net.UDPConn, datagram []byte, lighthouse, issuer netip.AddrPort) {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(issuer))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = connection.Write(datagram)
	require.NoError(t, err)
	go func() {
		for reply := make([]byte, enrollment.MaxDatagramSize); ; {
			size, err := connection.Read(reply)
			if err != nil {
				return
			}
			_, _ = proxy.WriteToUDPAddrPort(reply[:size], lighthouse)
		}
	}()
}

func TestEnrollmentSurvivesALostReplyAndACrash(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	profile, err := mobile.CreateProfile(&mobile.ProfileOptions{Directory: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, profile.InstallBootstrap(string(readFile(t, n.GetBootstrapPath()))))
	require.ErrorContains(t, profile.Enroll(new(enrollment.Code).Format(), int32(timeout.Milliseconds())), mobile.ErrorNoIssuer)
	n.listIssuer(0)

	const requestVersion = 2
	// A proxy at the issuer's address passes the first request on, and discards the reply.
	proxy, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(n.spec.Issuer.Address))
	require.NoError(t, err)
	require.NoError(t, proxy.SetDeadline(time.Now().Add(timeout)))
	hidden := n.drawEndpoint()
	issuer := n.startIssuer("--listen", hidden.String())
	code := n.inviteMember("Alice")
	var enrolling sync.WaitGroup
	defer enrolling.Wait()
	enrolling.Go(func() { assert.NoError(t, profile.Enroll(code, int32(timeout.Milliseconds()))) })
	for buffer := make([]byte, 1500); ; {
		size, source, err := proxy.ReadFromUDPAddrPort(buffer)
		require.NoError(t, err)
		if source == hidden {
			break
		}
		if buffer[0] != requestVersion { // It is a ping, a poll or a code row.
			relayDatagram(t, proxy, buffer[:size], source, hidden)
			continue
		}
		_, err = proxy.WriteToUDPAddrPort(buffer[:size], hidden)
		require.NoError(t, err)
	}
	issuer.Kill()
	require.NoError(t, proxy.Close())
	n.startIssuer()
	n.startInvitedPhone(t.TempDir(), code).WaitForLine("refused the invitation code")
}

func TestRunningPhoneWarnsAndRenewsWithoutARestart(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	const lifetime = 48 * time.Second
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	n.listIssuer(lifetime)
	callee, profile := localphonetest.LogIn(t, n.Cluster, "callee", client.Options{}), localphonetest.NewProfile(t, n.Cluster, "Alice")
	signer, err := n.ReadAuthority()
	require.NoError(t, err)
	id, err := identity.ParseID(profile.GetAddress().String())
	require.NoError(t, err)
	first, err := signer.IssueMembership(id, "Alice", time.Now().Add(lifetime/4))
	require.NoError(t, err)
	require.NoError(t, profile.InstallMembership(membership.EncodeCertificate(&first)))

	phone := localphonetest.StartProcess(t, clustertest.BuildBinary(t), "phone", "--profile", profile.GetDirectory())
	phone.WaitForLine(`"event":"membership_expiring","expiry":"` + first.GetExpiry().UTC().Format(time.RFC3339))
	phone.WriteLine(`{"command":"call","peer":"` + callee.GetAddress().String() + `"}`)
	call := localphonetest.Receive(t, callee.Incoming())
	require.NoError(t, call.Answer(localphonetest.NewContext(t), nil))
	n.startIssuer()
	phone.WaitForLine(`"event":"membership_renewed"`)
	second, err := profile.ReadMembership()
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		third, err := profile.ReadMembership()
		return err == nil && third.Expiry.After(second.Expiry)
	}, lifetime, pollInterval)
	require.True(t, time.Now().After(first.GetExpiry()))
	require.NotRegexp(t, `reconnecting|offline|"ended"`, phone.GetOutput())
	require.NoError(t, call.HangUp(localphonetest.NewContext(t)))
	phone.WriteLine(`{"command":"logout"}`)
	phone.WriteLine(`{"command":"login"}`)
	require.Equal(t, "Alice", callFromConsole(t, phone, callee))
}

func TestRevokingAnIssuerKeyEndsOnlyItsMemberships(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, timing.MinHandleEpoch)
	n.listIssuer(4 * time.Minute)
	issuer, databasePath, directory := n.startIssuer(), filepath.Join(n.Path, "issuer.db"), t.TempDir()
	recorded := n.startInvitedPhone(directory, n.inviteMember("before the backup"))
	recorded.WaitForLine(`"state":"online"`)
	backup, certificate := readFile(t, databasePath), string(readFile(t, directory, "membership.pem"))
	unrecorded := n.startInvitedPhone(t.TempDir(), n.inviteMember("after the backup"))
	unrecorded.WaitForLine(`"state":"online"`)

	issuer.Kill()
	require.NoError(t, os.WriteFile(databasePath, backup, 0o600))
	n.spec.Issuer.KeyGeneration = 1
	n.distributeTopology()
	_, err := runMist(t, n.getIssuerArguments("serve")...)
	require.ErrorContains(t, err, "run `mist issuer recover`")
	mustRunMist(t, n.getIssuerArguments("recover")...)
	n.startIssuer()
	require.Eventually(t, func() bool {
		return string(readFile(t, directory, "membership.pem")) != certificate && strings.Contains(unrecorded.GetOutput(), "cannot renew")
	}, timing.MaxKeepaliveInterval+timeout, pollInterval)

	n.spec.Issuer.OldestKeyGeneration = 1
	n.distributeTopology()
	unrecorded.WaitForLine(`"reason":"denied"`)
	n.waitForReports(n.Routers, timeout, hasCompleted(4))
	require.Equal(t, "before the backup", callFromConsole(t, recorded, localphonetest.LogIn(t, n.Cluster, "callee", client.Options{})))
}

func TestNewPhoneLogsInBeforeTheUpdateOfItsBootstrapFileIsSubmitted(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	for range 2 {
		n.runAuthority("rotate-keys", "add", "--all")
		n.publishUpdate()
	}
	require.NoError(t, completeCall(t.Context(), localphonetest.LogIn(t, n.Cluster, "caller", client.Options{}), localphonetest.LogIn(t, n.Cluster, "callee", client.Options{})))
}

func TestRunningIssuerStopsWhenItsDatabaseIsRestored(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	n.listIssuer(0)
	issuer, databasePath := n.startIssuer(), filepath.Join(n.Path, "issuer.db")
	code := n.inviteMember("Alice")
	backup := readFile(t, databasePath)
	mustRunMist(t, n.getIssuerArguments("cancel", code)...)
	require.NoError(t, os.WriteFile(databasePath, backup, 0o600))
	phone := n.startInvitedPhone(t.TempDir(), code)
	require.Equal(t, 1, issuer.Wait(timeout))
	require.Contains(t, issuer.GetOutput(), "run `mist issuer recover`")

	mustRunMist(t, n.getIssuerArguments("recover")...)
	n.startIssuer()
	phone.WaitForLine("refused the invitation code")
}
