package probe

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
)

// placeCall logs in the caller's and the callee's profile on the paths of call, and connects them.
func (p *Prober) placeCall(ctx context.Context, call *testCall, profiles [2]*client.Profile) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	var phones [2]*client.Phone
	var logins errgroup.Group
	for role, via := range [2]path{call.caller, call.callee} {
		logins.Go(func() (err error) {
			phones[role], err = p.startPhone(profiles[role], via)
			if err != nil {
				return err
			}
			return phones[role].Login(ctx)
		})
	}
	switch err := logins.Wait(); {
	case err == nil:
		call.ringDelay, call.cause = connectPhones(ctx, phones[0], phones[1], profiles[1].GetAddress())
		if servers, err := phones[0].GetICEServers(ctx); err == nil {
			p.turnCredentials.Store(call.caller[kindLighthouse].home, servers[0])
		}
	case errors.Is(err, client.ErrDenied):
		call.cause = causeDenied
	case errors.Is(err, client.ErrSuperseded):
		call.cause = causeSuperseded
	case errors.Is(err, client.ErrUnreachable):
		call.cause = causeNoPortal
	default:
		call.cause = causeNoRegistration
	}
	for _, phone := range phones {
		if phone != nil {
			_ = phone.Close() // A memoryStorage cannot fail.
		}
	}
}

func (p *Prober) startPhone(profile *client.Profile, via path) (*client.Phone, error) {
	if err := profile.GetStorage().Write(client.DirectoryRecord, p.encodedDirectory); err != nil {
		return nil, err
	}
	phone, err := client.Start(profile, client.Options{Region: via[kindRegion].name, SpineGroup: uint16(via[kindSpine].id), ScreenCall: p.screenCall})
	if err == nil {
		go discardReports(phone)
	}
	return phone, err
}

// discardReports acknowledges the reports of failed test calls until phone is closed. Each login would otherwise fetch them.
func discardReports(phone *client.Phone) {
	for report := range phone.CallReports() {
		_ = phone.AcknowledgeCallReport(report.ID) // It fails only for a closed phone.
	}
}

// screenCall keeps other members from occupying a test phone.
func (p *Prober) screenCall(caller client.Peer) client.Verdict {
	if _, isOwn := p.credentials.Profiles[caller.Address]; isOwn {
		return client.VerdictRing
	}
	return client.VerdictIgnore
}

func connectPhones(ctx context.Context, caller, callee *client.Phone, address client.Address) (ringDelay time.Duration, _ cause) {
	dialTime := time.Now()
	outgoing, err := caller.Dial(ctx, address, nil, client.DialOptions{})
	if err != nil {
		return 0, causeNoRing
	}
	select {
	case incoming := <-callee.Incoming():
		ringDelay = time.Since(dialTime)
		if incoming.Answer(ctx, nil) != nil {
			return 0, causeNoAnswer
		}
		return ringDelay, ""
	case <-outgoing.Decided(): // The end of ctx cancels the attempt.
		if outgoing.GetResult().Reason == client.ReasonOverload {
			return 0, causeOverload
		}
		return 0, causeNoRing
	}
}
