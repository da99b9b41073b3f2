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

// reportMissedCall acknowledges the report only if the output has taken it.
func (s *session) reportMissedCall(report client.CallReport) {
	s.lastCaller = report.Caller
	missed := s.newPeerEvent(eventMissed, report.Caller)
	missed.CallID, missed.Time, missed.State = report.ID, report.Time.UTC(), string(report.State)
	if s.emitReliably(missed) {
		_ = s.Phone.AcknowledgeCallReport(report.ID) // After Close, the next session reports it again.
	}
}
