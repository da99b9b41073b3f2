package access

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
)

// DeliverySecret is the preimage of a delivery ID, which only the phone keeps. Routers store the ID, and whoever could attach with an ID from
// a dump would see the calls to its phone.
type DeliverySecret crypt.LayerKey

// DeriveDelivery returns the delivery ID, which is not zero.
func (s DeliverySecret) DeriveDelivery() uint64 {
	derived := (*crypt.LayerKey)(&s).Derive("delivery id", nil)
	return max(binary.BigEndian.Uint64(derived[:]), 1)
}

// DeriveStatedSecret returns the secret of an attachment whose delivery ID the phone knows before the response: that of a wake which
// IsFresh, or of a successor.
func (h *Hello) DeriveStatedSecret() DeliverySecret {
	if h.IsSuccessor {
		return DeliverySecret(h.Seed)
	}
	return DeliverySecret(h.Seed.Derive("delivery secret", nil))
}

// DeriveDatedSecret returns the secret of any other attachment, whose response has portalTime. A replay therefore gets another ID.
func (h *Hello) DeriveDatedSecret(portalTime clock.Time) DeliverySecret {
	var context [8]byte
	binary.BigEndian.PutUint64(context[:], uint64(portalTime))
	return DeliverySecret(h.Seed.Derive("dated delivery secret", context[:]))
}

// FindSecret returns the secret of the token in response, if the portal has derived that token.
func (h *Hello) FindSecret(response *HandshakeResponse) DeliverySecret {
	if stated := h.DeriveStatedSecret(); stated.DeriveDelivery() == response.Token.GetDelivery() {
		return stated
	}
	return h.DeriveDatedSecret(response.PortalTime)
}
