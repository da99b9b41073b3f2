// Package localphone sets up phones for a test network, whose authority is on the same machine.
package localphone

import (
	"net/netip"
	"os"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/crypt"
)

// Enroll does what a member and the authority do by exchanging files: it installs the network's
// bootstrap file and a new membership certificate in profile.
func Enroll(network *cluster.Manifest, profile *client.Profile, displayName string) error {
	request, err := profile.RequestMembership(displayName)
	if err != nil {
		return err
	}
	return installMembership(network, profile, request)
}

// EnrollInHome is Enroll with the home of region.
func EnrollInHome(network *cluster.Manifest, profile *client.Profile, displayName, region string) error {
	request, err := profile.RequestMembershipInHome(displayName, region)
	if err != nil {
		return err
	}
	return installMembership(network, profile, request)
}

func installMembership(network *cluster.Manifest, profile *client.Profile, request []byte) error {
	reply, err := IssueMembership(network, request)
	if err != nil {
		return err
	}
	if err := profile.InstallBootstrap(reply); err != nil {
		return err
	}
	return profile.InstallMembership(reply)
}

// IssueMembership returns the network's bootstrap file and a certificate for encodedRequest, as one text.
func IssueMembership(network *cluster.Manifest, encodedRequest []byte) ([]byte, error) {
	request, err := membership.ParseRequest(encodedRequest)
	if err != nil {
		return nil, err
	}
	issuer, err := network.ReadAuthority()
	if err != nil {
		return nil, err
	}
	address, err := issuer.GetRequestedAddress(&request)
	if err != nil {
		return nil, err
	}
	certificate, err := issuer.IssueMembershipForAddress(address, request.DisplayName, time.Now().Add(authority.DefaultCertificateLifetime))
	if err != nil {
		return nil, err
	}
	bootstrap, err := os.ReadFile(network.GetBootstrapPath())
	return append(bootstrap, membership.EncodeCertificate(&certificate)...), err
}

// DrawLoopbackAddress returns a random address from 127.32.0.0 up, where no local router is.
func DrawLoopbackAddress() netip.Addr {
	random := crypt.NewRandom()
	return netip.AddrFrom4([4]byte{127, byte(32 + random.IntN(223)), byte(1 + random.IntN(254)), byte(1 + random.IntN(254))})
}
