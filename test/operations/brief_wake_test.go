package operations

import (
	"bytes"
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// slowSocket delays each datagram that it sends.
type slowSocket struct {
	net.PacketConn
	delay time.Duration
}

func (s slowSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	packet = bytes.Clone(packet)
	time.AfterFunc(s.delay, func() { _, _ = s.PacketConn.WriteTo(packet, destination) })
	return len(packet), nil
}

// sleepingPhone is a suspended member, whose process has exited.
type sleepingPhone struct {
	*network
	profile      *client.Profile
	subscription client.PushSubscription
}

func startSleepingPhone(t *testing.T) *sleepingPhone {
	n, service := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch), pushtest.Start(t)
	n.spec.Push = &topologyfile.PushSpec{
		Services: []string{service.URL}, Contact: "mailto:operator@example.org", Gateways: []topologyfile.PushGatewaySpec{{Address: n.drawEndpoint()}},
	}
	n.listIssuer(0)
	member := localphonetest.LogIn(t, n.Cluster, "Bob", client.Options{})
	key, err := member.GetVAPIDKey()
	require.NoError(t, err)
	issued := service.Subscribe(key)
	p := &sleepingPhone{n, member.Profile, client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}}
	require.NoError(t, member.Suspend(localphonetest.NewContext(t), p.subscription))
	require.NoError(t, member.Close())
	return p
}

// wakeBriefly resumes and suspends in a new process, whose sockets have delay.
func (p *sleepingPhone) wakeBriefly(suspendTimeout, delay time.Duration) {
	phone := localphonetest.StartPhone(p.t, p.profile, client.Options{
		ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp", nil)
			return slowSocket{socket, delay}, err
		},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, os.ErrPermission },
	})
	require.NoError(p.t, phone.Resume(localphonetest.NewContext(p.t)))
	ctx, cancel := context.WithTimeout(p.t.Context(), suspendTimeout)
	defer cancel()
	require.NoError(p.t, phone.Suspend(ctx, p.subscription))
	require.NoError(p.t, phone.Close())
}

// installExpiringMembership returns the expiry of a certificate whose renewal is due.
func (p *sleepingPhone) installExpiringMembership() time.Time {
	signer, err := p.ReadAuthority()
	require.NoError(p.t, err)
	id, err := identity.ParseID(p.profile.GetAddress().String())
	require.NoError(p.t, err)
	expiring, err := signer.IssueMembership(id, "Bob", time.Now().Add(48*time.Hour))
	require.NoError(p.t, err)
	require.NoError(p.t, p.profile.InstallMembership(membership.EncodeCertificate(&expiring)))
	return expiring.GetExpiry()
}

func (p *sleepingPhone) requireRenewal(previousExpiry time.Time) {
	renewed, err := p.profile.ReadMembership()
	require.NoError(p.t, err)
	require.True(p.t, renewed.Expiry.After(previousExpiry), "the membership was not renewed")
}

func TestBriefWakeRenewsTheMembership(t *testing.T) {
	t.Parallel()
	p := startSleepingPhone(t)
	expiry := p.installExpiringMembership()

	p.wakeBriefly(20*time.Second, 0) // An issuer that is down must not prevent the suspension.
	p.startIssuer()
	p.wakeBriefly(localphonetest.Timeout, time.Second)
	p.requireRenewal(expiry)
}

func TestBriefWakeFetchesTheNewPushKey(t *testing.T) {
	t.Parallel()
	p := startSleepingPhone(t)
	p.spec.Push.KeyGeneration++
	for index := range p.spec.Routers { // The directory gets so long that its download outlasts a suspension.
		if router := &p.spec.Routers[index]; router.Level == topology.Portal {
			router.WebSocketURL += strings.Repeat("x", 20_000)
		}
	}
	p.distributeTopology()
	p.wakeBriefly(localphonetest.Timeout, 600*time.Millisecond)
	_, expected, err := p.ReadDirectory()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, readFile(t, p.profile.GetDirectory(), client.DirectoryRecord)), "the profile has the previous directory")
}
