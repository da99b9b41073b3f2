package demo

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/netip"
	"path/filepath"
	"sync/atomic"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sourceaddress"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// user is one of the demo's people.
type user struct {
	// networkCount is the version of the description, since each network needs an ICE restart.
	networkCount int
	name         string
	address      client.Address
	phone        *client.Phone
	call         *client.Call
	region       *topology.Region
	ip           atomic.Pointer[netip.Addr]
	// marker is in the user's descriptions. It is random, so the audit cannot find it in the binary.
	marker string
}

// addUser gives the user the home of region if isRegional is set.
func (d *demo) addUser(name string, region *topology.Region, isRegional bool) (*user, error) {
	profile, err := client.CreateProfile(filepath.Join(d.cluster.Path, "phones", name))
	if err != nil {
		return nil, err
	}
	u := &user{name: name, region: region, marker: rand.Text()}
	displayName := name + " " + rand.Text()
	if isRegional {
		err = localphone.EnrollInHome(d.cluster.Manifest, profile, displayName, region.Name)
	} else {
		err = localphone.Enroll(d.cluster.Manifest, profile, displayName)
	}
	if err != nil {
		return nil, err
	}
	u.address = profile.GetAddress()
	id, err := identity.ParseID(u.address.String())
	if err != nil {
		return nil, err
	}
	d.secrets.Identities = append(d.secrets.Identities, id)
	d.secrets.DisplayNames = append(d.secrets.DisplayNames, displayName)
	d.secrets.Descriptions = append(d.secrets.Descriptions, u.marker)
	d.assignIP(u)
	options := client.Options{Region: region.Name}
	sourceaddress.BindSockets(&options, u.getIP)
	u.phone, err = client.Start(profile, options)
	if err != nil {
		return nil, err
	}
	d.users = append(d.users, u)
	return u, nil
}

// assignIP gives the user's next socket a new address.
func (d *demo) assignIP(u *user) {
	ip := localphone.DrawLoopbackAddress()
	u.ip.Store(&ip)
	u.networkCount++
	d.secrets.Addresses = append(d.secrets.Addresses, ip)
}

func (u *user) getIP() netip.Addr { return *u.ip.Load() }

// getDescription returns an offer or answer of trickle ICE, which has no address. The demo sends no media.
func (u *user) getDescription() []byte {
	return fmt.Appendf(nil, "v=0\r\no=- 1 %[1]d IN IP4 0.0.0.0\r\ns=-\r\nc=IN IP4 0.0.0.0\r\nt=0 0\r\nm=audio 9 RTP/AVP 0\r\na=ice-pwd:%[2]s%[1]d\r\n",
		u.networkCount, u.marker)
}

func (d *demo) checkDescriptions() error {
	for _, pair := range [][2]*user{{d.alice, d.bob}, {d.bob, d.alice}} {
		if actual, expected := pair[0].call.GetPeerDescription(), pair[1].getDescription(); !bytes.Equal(actual, expected) {
			return fmt.Errorf("%s has the description %q, expected %q", pair[0].name, actual, expected)
		}
	}
	return nil
}
