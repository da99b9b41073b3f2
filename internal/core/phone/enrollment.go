package phone

import (
	"errors"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// ErrNoIssuer reports a directory without an issuer.
var ErrNoIssuer = errors.New("the network has no online issuer of memberships")

// Enrollment makes Login request a certificate in place of a binding, until EventCertified or EventDenied.
// Below the lighthouses, the request and its retransmissions are those of a login.
type Enrollment struct {
	// Code is nil for the renewal of Config.Certificate by a phone that does not register. Any other calls StartRenewal.
	Code *enrollment.Code
	// Home is the one that the user has chosen with Code, or that of Config.Certificate.
	Home topology.Home
}

// SetCertificate replaces Config.Certificate. The phone registers again, because its resume handle holds the
// previous expiry.
func (p *Phone) SetCertificate(now clock.Time, certificate identity.Certificate) {
	if certificate != p.config.Certificate {
		p.config.Certificate, p.registration.resumption = certificate, resumption{}
		p.RefreshRegistration(now)
	}
}

func (p *Phone) getEnrollingAddress() identity.Address {
	return identity.Address{ID: p.config.PrivateKey.GetID(), Home: p.host.config.Enrollment.Home}
}

// sealEnrollment is sealRegistration for HostConfig.Enrollment.
func (p *Phone) sealEnrollment(r *route, lighthouse topology.GroupKey) (sealed []byte, err error) {
	random, code := p.host.config.Random, p.host.config.Enrollment.Code
	if p.directory.Issuer == nil {
		return nil, ErrNoIssuer
	}
	request := enrollment.Request{IsRenewal: code == nil, Certificate: p.config.Certificate, NewMember: p.getEnrollingAddress()}
	if code != nil {
		request.Ticket = enrollment.Ticket{ID: code.Secret.GetID(), Tag: code.Tag}
		request.Secret, err = code.Secret.Seal(p.directory.Issuer.ExchangeKey, request.NewMember, random)
		if err != nil {
			return nil, err
		}
	}
	return p.sealEnrollmentRequest(r, lighthouse, &request)
}

// sealEnrollmentRequest sets the lighthouse key of r, and returns the signaling.Envelope of request in outbound[1].
func (p *Phone) sealEnrollmentRequest(r *route, lighthouse topology.GroupKey, request *enrollment.Request) (sealed []byte, err error) {
	envelope := signaling.Envelope{Kind: signaling.EnvelopeEnrollment, Generation: lighthouse.Generation}
	envelope.Encapsulation, r.lighthouseKey, err = crypt.Encapsulate(lighthouse.PublicKey, signaling.EnrollmentKeyLabel, p.host.config.Random)
	if err != nil {
		return nil, err
	}
	plaintext := request.AppendSigned(p.host.outbound[0][:0], &p.config.PrivateKey, &r.lighthouseKey)
	return r.lighthouseKey.Seal(envelope.Append(p.host.outbound[1][:0]), crypt.Uplink, plaintext), nil
}

// openEnrollmentReply accepts a denial, and a certificate for address that the directory's signers have issued.
func (p *Phone) openEnrollmentReply(r *route, sealed []byte, address identity.Address) (reply enrollment.Reply, isValid bool) {
	plaintext, isAuthentic := r.lighthouseKey.Open(p.host.inbound[0][:0], crypt.Downlink, sealed)
	if !isAuthentic || !reply.Parse(plaintext) {
		return reply, false
	}
	return reply, !reply.IsGranted || reply.Certificate.GetAddress() == address && reply.Certificate.Verify(p.directory.ListMemberSigners())
}

func (p *Phone) handleEnrollmentReply(r *route, sealed []byte) {
	switch reply, isValid := p.openEnrollmentReply(r, sealed, p.getEnrollingAddress()); {
	case !isValid:
	case !reply.IsGranted:
		p.goOffline(EventDenied, ReasonDenied)
	default:
		p.emitEvent(Event{Kind: EventCertified, Data: reply.Certificate[:]})
		p.detach()
	}
}
