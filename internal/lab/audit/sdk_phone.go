package audit

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

// sdkPhone is one of the audit's phones that runs the whole SDK, whose renewals the core alone lacks. It starts and closes in place of a wake
// and a suspension, because the SDK would accept only a subscription that a gateway contacts.
type sdkPhone struct {
	// owner has the identity and the address, by which a dump is searched. Its core is unused.
	owner   *testPhone
	profile *client.Profile
	options client.Options
	// running is nil while the phone is closed.
	running *client.Phone
}

// createSDKPhone creates a profile in directory, without a membership.
func createSDKPhone(ctx context.Context, directory, bootstrapPath, regionName string, address netip.Addr) (*sdkPhone, error) {
	bootstrap, err := os.ReadFile(bootstrapPath)
	if err != nil {
		return nil, err
	}
	profile, err := client.CreateProfile(directory)
	if err != nil {
		return nil, err
	}
	parsed, err := identity.ParseAddress(profile.GetAddress().String())
	if err != nil {
		return nil, err
	}
	return &sdkPhone{
		owner: &testPhone{id: parsed.ID, sockets: newSockets(ctx, address, access.TransportUDP, nil)}, profile: profile,
		options: client.Options{
			Region:       regionName,
			ListenPacket: func() (net.PacketConn, error) { return net.ListenUDP("udp4", &net.UDPAddr{IP: address.AsSlice()}) },
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				return nil, errors.New("this phone of the audit uses only UDP")
			},
		},
	}, profile.InstallBootstrap(bootstrap)
}

func (p *sdkPhone) installMembership(issuer *authority.Authority, lifetime time.Duration) error {
	certificate, err := issuer.IssueMembership(p.owner.id, "mist audit", time.Now().Add(lifetime))
	if err != nil {
		return err
	}
	return p.profile.InstallMembership(membership.EncodeCertificate(&certificate))
}

// startPhone returns once the phone is online. It answers every call until closePhone.
func (p *sdkPhone) startPhone(ctx context.Context) error {
	running, err := client.Start(p.profile, p.options)
	if err != nil {
		return err
	}
	p.running = running
	go func() {
		for call := range running.Incoming() {
			_ = call.Answer(ctx, []byte("answer")) // After a failure, the caller's step times out.
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	if err := running.Resume(ctx); err != nil {
		return fmt.Errorf("start a phone of the SDK: %w", err)
	}
	return nil
}

func (p *sdkPhone) closePhone(context.Context) error {
	running := p.running
	if running == nil {
		return nil
	}
	p.running = nil
	return running.Close()
}

// logOut closes the phone after a logout, as far as the network permits one.
func (p *sdkPhone) logOut(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, logoutTimeout)
	defer cancel()
	if p.running != nil || p.startPhone(ctx) == nil {
		_ = p.running.Logout(ctx) // A binding that remains leads nowhere.
	}
	return p.closePhone(ctx)
}
