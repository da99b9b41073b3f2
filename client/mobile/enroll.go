package mobile

import (
	"cmp"
	"context"

	"github.com/vanterra/mist/client"
)

// Enroll redeems an invitation code through the network, and installs the membership, with the global home for a new member. It needs no running
// phone, and the bootstrap file unless the invitation has a portal link. It is safe to call again after any error.
func (p *Profile) Enroll(invitationCode string, timeoutMillis int32) error {
	return p.EnrollWithOptions(invitationCode, false, nil, timeoutMillis)
}

// EnrollInHome is Enroll with the regional home that the code offers. The choice is permanent.
func (p *Profile) EnrollInHome(invitationCode string, timeoutMillis int32) error {
	return p.EnrollWithOptions(invitationCode, true, nil, timeoutMillis)
}

// EnrollWithOptions is Enroll or, if acceptsHome is set, EnrollInHome. It contacts only the portals that the Region and UnlistedOnly of options permit,
// so an application that sets either for its phone must enroll by this method.
func (p *Profile) EnrollWithOptions(invitationCode string, acceptsHome bool, options *PhoneOptions, timeoutMillis int32) error {
	settings, enroll := cmp.Or(options, new(PhoneOptions)), client.Enroll
	if acceptsHome {
		enroll = client.EnrollInHome
	}
	return runWithTimeout(timeoutMillis, func(ctx context.Context) error {
		return enroll(ctx, p.profile, invitationCode, client.Options{Region: settings.Region, UnlistedOnly: settings.UnlistedOnly})
	})
}

// HomeOffer is a regional home that the user may choose. Show Benefit and Price, which are English, before the choice.
type HomeOffer struct {
	// Region is empty if there is no choice.
	Region         string
	Benefit, Price string
}

// ReadHomeOffer returns the choice that an invitation code gives this profile. It needs what Enroll needs, and sends nothing.
func (p *Profile) ReadHomeOffer(invitationCode string) (*HomeOffer, error) {
	offer, _, err := p.profile.ReadHomeOffer(invitationCode)
	if err != nil {
		return nil, addCode(err)
	}
	return new(HomeOffer(offer)), nil
}

// DescribeHome returns what the user must know before RequestMembershipInHome.
func DescribeHome(region string) *HomeOffer { return new(HomeOffer(client.DescribeHome(region))) }
