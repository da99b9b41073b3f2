package mobile

import "github.com/vanterra/mist/client"

// HasPortalLink reports whether text, such as a scanned QR code, holds a portal link.
func HasPortalLink(text string) bool { return client.HasPortalLink(text) }

// AddPortalLink stores the portal link in text. If the profile has no bootstrap file, the link replaces that, and so must come from a
// trusted source. Use Phone.AddPortalLink while a phone runs.
func (p *Profile) AddPortalLink(text string) error { return addCode(p.profile.AddPortalLink(text)) }

// RemovePortalLinks deletes all portal links.
func (p *Profile) RemovePortalLinks() error { return addCode(p.profile.RemovePortalLinks()) }

// CountPortalLinks returns the number of stored portal links.
func (p *Profile) CountPortalLinks() (int32, error) {
	count, err := p.profile.CountPortalLinks()
	return int32(count), addCode(err)
}

// AddPortalLink stores the portal link in text. A phone that no portal answers tries the new ones at once.
func (p *Phone) AddPortalLink(text string) error { return addCode(p.phone.AddPortalLink(text)) }

// RemovePortalLinks deletes all portal links, and leaves their portals.
func (p *Phone) RemovePortalLinks() error { return addCode(p.phone.RemovePortalLinks()) }
