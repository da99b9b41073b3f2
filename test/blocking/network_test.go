// Package blocking tests docs/unlisted-portals.md with real processes. The routers run in one network namespace, the censored
// phones in a second, and nftables filters the link between the two.
package blocking

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/namespacetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// firewall has the chain "censor" for all that the phones send, and drops the replies of blocked addresses too.
const firewall = `table inet censor {
	set blocked { type ipv4_addr; flags interval; }
	chain censor {}
	chain prerouting { type filter hook prerouting priority 0; iifname "country" jump censor; }
	chain postrouting { type filter hook postrouting priority 0; oifname "country" ip saddr @blocked drop; }
}`

// network is a cluster whose listed routers are on 127.0.0.0/8, and whose unlisted portals are on port 443 of 203.0.113.0/24.
type network struct {
	*cluster.Cluster
	tb          testing.TB
	binary      string
	spec        *topologyfile.Spec
	pushService *pushtest.Service
	// countryPID is that of a process in the censored namespace.
	countryPID  string
	lastAddress netip.Addr
	// tlsFiles is the certificate of every unlisted portal, and the only root of every process.
	tlsFiles bundle.KeyPairFiles
}

// enterNamespace reports whether the caller runs in its own namespace. Otherwise it has run there, and output is its output.
func enterNamespace(tb testing.TB) (isInside bool, output string) {
	tb.Helper()
	clustertest.BuildBinary(tb)
	for program, packageName := range map[string]string{"nft": "nftables", "ip": "iproute2", "nsenter": "util-linux"} {
		localphonetest.RequireProgram(tb, program, packageName)
	}
	if namespacetest.IsInside() {
		return true, ""
	}
	if t, isTest := tb.(*testing.T); isTest {
		t.Parallel()
	}
	return false, namespacetest.Rerun(tb)
}

// startNetwork returns a network with the unlisted sets "a" and "b", of two portals each, and an open firewall. roundTrip is that of
// the country's link.
func startNetwork(tb testing.TB, roundTrip time.Duration) *network {
	n := &network{tb: tb, binary: clustertest.BuildBinary(tb), lastAddress: netip.MustParseAddr("203.0.113.0")}
	n.createCountry(roundTrip)
	n.createCertificate()
	n.pushService = pushtest.Start(tb)
	n.Cluster = clustertest.Start(tb, cluster.Options{HasIssuer: true, PushServices: []string{n.pushService.URL}})
	var err error
	n.spec, err = topologyfile.LoadSpec(n.GetTopologyPath())
	require.NoError(tb, err)
	n.publishPortals(n.preparePortal("a"), n.preparePortal("a"), n.preparePortal("b"), n.preparePortal("b"))
	return n
}

func (n *network) runCommand(program string, arguments ...string) string {
	n.tb.Helper()
	var diagnostics strings.Builder
	command := exec.CommandContext(n.tb.Context(), program, arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(n.tb, err, "%s: %s%s", command, output, &diagnostics)
	return string(output)
}

// createCountry leaves the country's loopback interface down, so that it routes the listed addresses like any others.
func (n *network) createCountry(roundTrip time.Duration) {
	const allowLoopback = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"
	holder := localphonetest.StartProcess(n.tb, "unshare", "--net", "sh", "-c", "echo $$; exec cat")
	n.countryPID = holder.WaitForLine(`^\d+$`)[0]
	if roundTrip > 0 {
		n.createDelayedLink(roundTrip)
	} else {
		n.runCommand("ip", "link", "add", "country", "type", "veth", "peer", "name", "uplink")
	}
	n.runCommand("sh", "-ec", allowLoopback+"; ip link set lo up; ip address add 203.0.113.0/24 dev lo; ip link set uplink netns "+n.countryPID+
		"; ip link set country up; ip address add 198.51.100.1/24 dev country")
	n.runCommand("nsenter", "--net", "--target", n.countryPID, "sh", "-ec",
		allowLoopback+"; ip link set uplink up; ip address add 198.51.100.2/24 dev uplink; ip route add default via 198.51.100.1")
	n.runCommand("nft", firewall)
}

func (n *network) createCertificate() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(n.tb, err)
	template := &x509.Certificate{DNSNames: []string{"*.example.org"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(n.tb, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(n.tb, err)
	n.tlsFiles.CertificateFile = n.writeFile(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	n.tlsFiles.KeyFile = n.writeFile(string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
	n.tb.Setenv("SSL_CERT_FILE", n.tlsFiles.CertificateFile)
	n.tb.Setenv("HTTPS_PROXY", "")
	n.tb.Setenv("https_proxy", "")
}

func (n *network) writeFile(contents string) (path string) {
	path = filepath.Join(n.tb.TempDir(), "file")
	require.NoError(n.tb, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func (n *network) getRouterPath(routerName, fileName string) string {
	return filepath.Join(n.Path, authority.RoutersDirectory, routerName, fileName)
}

// preparePortal does what an operator does on the host of a new unlisted portal, and enrolls it.
func (n *network) preparePortal(set string) topologyfile.RouterSpec {
	n.lastAddress = n.lastAddress.Next()
	name := fmt.Sprint("www", n.lastAddress.As4()[3])
	request := n.runCommand(n.binary, "router", "init", "portal", name, "--unlisted", "--dir", n.getRouterPath(name, ""), "--admin-ip", n.lastAddress.String())
	n.runCommand(n.binary, "authority", "--dir", n.GetAuthorityPath(), "enroll", n.writeFile(request))
	var config bundle.Config
	require.NoError(n.tb, tomlfile.Read(n.getRouterPath(name, bundle.ConfigFile), &config))
	config.Listen.WebSocket, config.WebSocketTLS = netip.AddrPortFrom(n.lastAddress, config.Listen.WebSocket.Port()), n.tlsFiles
	require.NoError(n.tb, tomlfile.Write(n.getRouterPath(name, bundle.ConfigFile), &config))
	return topologyfile.RouterSpec{
		Name: name, Level: topology.Portal, Group: n.ListRouters(topology.Relay)[0].GroupName, AdminAddress: config.Listen.Admin.String(),
		UnlistedSet: set, WebSocketURL: "wss://" + name + ".example.org/", WebSocketIP: n.lastAddress,
	}
}

// submitPortals adds portals to the topology, and returns the output of the publication.
func (n *network) submitPortals(portals ...topologyfile.RouterSpec) string {
	n.spec.Routers = append(n.spec.Routers, portals...)
	require.NoError(n.tb, tomlfile.Write(n.GetTopologyPath(), n.spec))
	changes := n.runCommand(n.binary, "authority", "--dir", n.GetAuthorityPath(), "publish", n.GetTopologyPath(), "--output", n.Path)
	n.runCommand(n.binary, "router", "submit", "--admin", n.Routers[0].AdminAddress, filepath.Join(n.Path, "topology.update"))
	return changes
}

// publishPortals is submitPortals, and then starts the portals.
func (n *network) publishPortals(portals ...topologyfile.RouterSpec) string {
	changes := n.submitPortals(portals...)
	for _, portal := range portals {
		localphonetest.StartProcess(n.tb, n.binary, "router", "--config", n.getRouterPath(portal.Name, bundle.ConfigFile))
	}
	require.EventuallyWithT(n.tb, func(t *assert.CollectT) {
		output, err := exec.CommandContext(n.tb.Context(), n.binary, "status", "--topology", n.GetTopologyPath()).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}, localphonetest.Timeout, 200*time.Millisecond)
	return changes
}

func (n *network) getLink(set string) string {
	return strings.TrimSpace(n.runCommand(n.binary, "portal-link", n.GetPortalLinksPath(), set))
}

// createInvitation returns one with the link of set.
func (n *network) createInvitation(name, set string) string {
	row := n.runCommand(n.binary, append(append([]string{"issuer"}, n.GetIssuerFlags()...), "invite", name, "--portal-links", n.writeFile(n.getLink(set)))...)
	return strings.TrimSpace(row[strings.LastIndexByte(row, '\t'):])
}

// blockListedAddresses also drops all UDP, including DNS.
func (n *network) blockListedAddresses() {
	n.runCommand("nft", "add element inet censor blocked { 127.0.0.0/8 }; add rule inet censor censor ip daddr @blocked counter drop")
	n.blockUDP()
}

func (n *network) blockUDP() {
	n.runCommand("nft", "add rule inet censor censor meta l4proto udp counter drop")
}

func (n *network) blockSet(set string) {
	for _, router := range n.spec.Routers {
		if router.UnlistedSet == set {
			n.runCommand("nft", "add element inet censor blocked { "+router.WebSocketIP.String()+" }")
		}
	}
}

func (n *network) countDroppedPackets() (count int) {
	for _, match := range regexp.MustCompile(`packets (\d+)`).FindAllStringSubmatch(n.runCommand("nft", "list chain inet censor censor"), -1) {
		packetCount, _ := strconv.Atoi(match[1])
		count += packetCount
	}
	return count
}

// phone is a running `mist phone`.
type phone struct {
	*localphonetest.Process
	profile, address string
}

func (n *network) createMember(name string) (profile string) {
	profile = n.tb.TempDir()
	n.runCommand(n.binary, "phone", "--profile", profile, "join", name, n.Path)
	return profile
}

// startPhone returns before the phone is online.
func (n *network) startPhone(isCensored bool, profile string, flags ...string) *phone {
	arguments := append([]string{n.binary, "phone", "--profile", profile}, flags...)
	if isCensored {
		arguments = append([]string{"nsenter", "--net", "--target", n.countryPID}, arguments...)
	}
	process := localphonetest.StartProcess(n.tb, arguments[0], arguments[1:]...)
	return &phone{process, profile, process.WaitForLine(`"event":"started".*"address":"(\w+)"`)[1]}
}

// startCaller returns an online phone outside the country.
func (n *network) startCaller() *phone {
	caller := n.startPhone(false, n.createMember("Caller"))
	caller.WaitForLine(`"state":"online"`)
	return caller
}

func (p *phone) dial(callee *phone) {
	p.WriteLine(fmt.Sprintf(`{"command":"call","peer":%q,"timeout":"90s"}`, callee.address))
}

// completeCall answers the ringing call of caller, and ends it.
func (p *phone) completeCall(caller *phone) {
	p.WriteLine(`{"command":"answer"}`)
	caller.WaitForLine(`"event":"connected"`)
	caller.WriteLine(`{"command":"hangup"}`)
	caller.WaitForLine(`"event":"ended"`)
	p.WaitForLine(`"event":"ended"`)
}

func (p *phone) suspend(subscription *pushtest.Subscription) {
	p.WriteLine(fmt.Sprintf(`{"command":"suspend","endpoint":%q,"p256dh":%q,"auth":%q}`, subscription.Endpoint, subscription.PublicKey, subscription.AuthSecret))
	p.WaitForLine(`"event":"ok","command":"suspend"`)
}
