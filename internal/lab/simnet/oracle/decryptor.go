package oracle

import (
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// decryptor decrypts the phone-lighthouse layer between spines and lighthouses. It depends only on the
// wire protocol, and on nothing that a lighthouse says about itself.
type decryptor struct {
	network *simnet.Network
	// sessions holds every phone-lighthouse key, from the oldest to the newest.
	sessions []session
	// fullKeys saves the public-key operation for a retransmission.
	fullKeys      map[crypt.Encapsulation]crypt.LayerKey
	resumeSecrets map[handle.Resume]crypt.LayerKey
}

type session struct {
	owner *simnet.Phone
	key   crypt.LayerKey
}

func newDecryptor(network *simnet.Network) decryptor {
	return decryptor{network: network, fullKeys: map[crypt.Encapsulation]crypt.LayerKey{}, resumeSecrets: map[handle.Resume]crypt.LayerKey{}}
}

// openRegistration returns the registration in a frame from a spine, or nil if it holds none.
func (d *decryptor) openRegistration(message *simnet.Message) *signaling.Registration {
	var up wire.Up
	var envelope signaling.Envelope
	if message.Class != wire.ClassRegister {
		return nil
	}
	requireDecoded(up.Parse(message.Data, topology.Spine) && envelope.Parse(up.Payload), message)
	if envelope.Kind == signaling.EnvelopeRefresh {
		return nil // Without a loss of data it has no effect, which the final read of the binding checks.
	}
	key, isKnown := d.fullKeys[envelope.Encapsulation]
	if envelope.Kind == signaling.EnvelopeResume {
		secret := d.resumeSecrets[envelope.Resume]
		key = signaling.DeriveResumedKey(&secret, &envelope.Salt)
	} else if !isKnown {
		secret := d.network.GetGroupSecrets(topology.Lighthouse, message.To.Group)[envelope.Generation-1]
		key, _ = crypt.NewPrivateKey(secret.ExchangeSeed).Decapsulate(envelope.Encapsulation, signaling.KeyLabel)
		d.fullKeys[envelope.Encapsulation] = key
	}
	var registration signaling.Registration
	plaintext, isAuthentic := key.Open(nil, crypt.Uplink, envelope.Sealed)
	requireDecoded(isAuthentic && registration.Parse(plaintext, envelope.Kind), message)
	if current := (session{message.Origin, key}); !slices.Contains(d.sessions, current) {
		d.sessions = append(d.sessions, current)
	}
	return &registration
}

// openSubmission returns the submission in a frame of class invite from a spine.
func (d *decryptor) openSubmission(message *simnet.Message) *signaling.Submission {
	var up wire.Up
	var envelope signaling.Envelope
	var submission signaling.Submission
	requireDecoded(up.Parse(message.Data, topology.Spine) && envelope.Parse(up.Payload), message)
	for _, s := range slices.Backward(d.sessions) {
		if s.owner != message.Origin {
			continue
		}
		if plaintext, isAuthentic := s.key.Open(nil, crypt.Uplink, envelope.Sealed); isAuthentic {
			requireDecoded(submission.Parse(plaintext), message)
			return &submission
		}
	}
	requireDecoded(false, message)
	return nil
}

// openDelivery returns the delivery in a frame to a spine and its recipient, or nil if the frame is an
// unsealed refusal.
func (d *decryptor) openDelivery(message *simnet.Message) (*simnet.Phone, *signaling.Delivery) {
	var down wire.Down
	requireDecoded(down.Parse(message.Data, topology.Spine), message)
	for _, s := range slices.Backward(d.sessions) {
		if plaintext, isAuthentic := s.key.Open(nil, crypt.Downlink, down.Payload); isAuthentic {
			var delivery signaling.Delivery
			requireDecoded(delivery.Parse(plaintext), message)
			if delivery.Kind == signaling.KindRegistration {
				d.resumeSecrets[delivery.Reply.Resume] = signaling.DeriveResumeSecret(&s.key)
			}
			return s.owner, &delivery
		}
	}
	requireDecoded(down.Kind == wire.DownlinkLighthouseRefusal, message)
	return nil, nil
}

// requireDecoded keeps a change of the protocol from silently turning the checks off.
func requireDecoded(isDecoded bool, message *simnet.Message) {
	if !isDecoded {
		panic(fmt.Sprintf("oracle cannot decode %s from %s", message, message.From))
	}
}
