package console

import (
	"context"
	"errors"
)

// portalLinkStore is a running phone, or else its profile.
type portalLinkStore interface {
	AddPortalLink(text string) error
	RemovePortalLinks() error
}

func (s *session) getPortalLinkStore() portalLinkStore {
	if s.Phone != nil {
		return s.Phone
	}
	return s.Profile
}

func (s *session) addPortalLink(_ context.Context, request *request) error {
	if request.Link == "" {
		return errors.New("add-portals needs a portal link")
	}
	return s.getPortalLinkStore().AddPortalLink(request.Link)
}

func (s *session) removePortalLinks(context.Context, *request) error {
	return s.getPortalLinkStore().RemovePortalLinks()
}
