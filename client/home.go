package client

import (
	"fmt"

	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// HomeOffer is a regional home that an invitation lets the user choose in place of the global one. Show both texts, and call
// [EnrollInHome] only if the user accepts.
type HomeOffer struct {
	// Region is the name of the region that runs the home.
	Region string
	// Benefit and Price are in plain English.
	Benefit, Price string
}

// DescribeHome returns what a user must know before choosing the home of region.
func DescribeHome(region string) HomeOffer {
	return HomeOffer{
		Region: region,
		Benefit: "Your calls with other members of this home stay inside the region. They ring sooner, and still work if the region is " +
			"cut off from the rest of the world. During such a cut, you can make no calls from abroad.",
		Price: "Your address shows everyone that this is your home. All servers that handle those calls are in one country, and a state " +
			"that seizes them together can find out where you are. Someone who watches a server can also tell that a phone has a regional home. " +
			"You cannot change the choice without getting a new address.",
	}
}

// ReadHomeOffer returns the choice that invitationCode gives this profile, which needs the bootstrap file unless the invitation has a
// portal link. It stores such a link, and sends nothing. There is no choice if the code offers no home, or the identity has had a membership.
func (p *Profile) ReadHomeOffer(invitationCode string) (offer HomeOffer, hasOffer bool, _ error) {
	code, err := p.acceptInvitation(invitationCode)
	if err != nil {
		return offer, false, err
	}
	if _, err := p.readCertificate(); err == nil || !code.OfferedHome.IsRegional() {
		return offer, false, nil
	}
	region, err := p.readRegionName(code.OfferedHome)
	if err != nil {
		return offer, false, err
	}
	return DescribeHome(region), true, nil
}

func (p *Profile) readRegionName(home topology.Home) (string, error) {
	directory, err := p.readDirectory()
	if err != nil {
		return "", err
	}
	if name := findRegionName(directory, home); name != "" {
		return name, nil
	}
	return "", fmt.Errorf("%w; install the current bootstrap file", ErrUnknownHome)
}

// findRegionName returns the empty string for the global home, and for one that directory does not list.
func findRegionName(directory *topology.Directory, home topology.Home) string {
	for index := range directory.Regions {
		if region := &directory.Regions[index]; region.ID == home.GetRegion() {
			return region.Name
		}
	}
	return ""
}

// Cut tells from which members a failure of the links between regions separates a phone.
type Cut string

const (
	// CutNone means that the phone knows of no cut. Another region's home may still be cut off, which [Call.IsCutOff] reports.
	CutNone Cut = ""
	// CutFromOtherHomes means that the phone is online in the region of its home, and reaches only the members of that home who are there too.
	CutFromOtherHomes Cut = "other_homes"
	// CutFromOwnHome means that the phone's home is on the other side of a cut, so the phone can neither call nor be called.
	CutFromOwnHome Cut = "own_home"
)

func (p *Phone) deriveCut(isRegionIsolated bool) Cut {
	switch state := p.getState(); {
	case state != lifecycle.StateLoggingIn && state != lifecycle.StateOnline && state != lifecycle.StateReconnecting:
		return CutNone
	case isRegionIsolated || p.core.IsCutOffFrom(p.core.GetHome()):
		return CutFromOwnHome
	case state == lifecycle.StateOnline && p.core.IsCutOffFrom(topology.GlobalHome):
		return CutFromOtherHomes
	default:
		return CutNone
	}
}

// IsCutOff reports whether the attempt has ended with ReasonUnavailable because a cut separates the two parties' homes, or the caller
// from its own. A home whose lighthouses are all down counts as cut off. Another attempt fails too until that is repaired.
func (c *Call) IsCutOff() bool {
	c.phone.mutex.Lock()
	defer c.phone.mutex.Unlock()
	return c.isCutOff
}
