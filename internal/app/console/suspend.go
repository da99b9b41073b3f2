package console

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func parseSubscription(request *request, arguments string) {
	request.Endpoint, arguments = cutWord(arguments)
	request.PublicKey, request.AuthSecret = cutWord(arguments)
}

func (s *session) suspendPhone(ctx context.Context, request *request) error {
	if request.Endpoint == "" || request.PublicKey == "" || request.AuthSecret == "" {
		return errors.New("suspend needs the endpoint, p256dh and auth of a Web Push subscription")
	}
	return s.runWithPausedInput(request, func() error {
		ctx, cancel := context.WithTimeout(ctx, timing.LogoutTimeout)
		defer cancel()
		err := s.Phone.Suspend(ctx, client.PushSubscription{Endpoint: request.Endpoint, PublicKey: request.PublicKey, AuthSecret: request.AuthSecret})
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("the suspension has not completed after %s, so the phone stays awake: "+
				"the network has not confirmed it, or a call cannot be screened because the contacts are unreadable", timing.LogoutTimeout)
		}
		return err
	})
}

func (s *session) resumePhone(ctx context.Context, request *request) error {
	return s.startLogin(ctx, request, false)
}

func (s *session) showVAPIDKey(context.Context, *request) error {
	key, err := s.Phone.GetVAPIDKey()
	if err == nil {
		s.emit(&event{Event: eventVAPIDKey, Key: key})
	}
	return err
}

func (s *session) reportMissedCall(caller client.Peer) {
	if len(s.calls) == 0 { // During a call, "block" means its peer.
		s.lastCaller = caller
	}
	s.emit(s.newPeerEvent(eventMissed, caller))
}
