package hotline

import (
	"crypto/hmac"
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

// keys is the secret that all instances of a hotline derive from its identity.
type keys crypt.Key

func (k *keys) sealTicket(key hotline.Key) hotline.Ticket {
	mac := (*crypt.Key)(k).Derive("hotline ticket", binary.BigEndian.AppendUint64(nil, uint64(key)))
	return hotline.Ticket{Key: key, MAC: [16]byte(mac[:])}
}

// openTicket returns zero unless the hotline has issued ticket.
func (k *keys) openTicket(ticket hotline.Ticket) hotline.Key {
	if expected := k.sealTicket(ticket.Key); !hmac.Equal(expected.MAC[:], ticket.MAC[:]) {
		return 0
	}
	return ticket.Key
}

// createStandbyProof shows that the member with address has the hotline's key. The call authenticates that member.
func (k *keys) createStandbyProof(address string) []byte {
	proof := (*crypt.Key)(k).Derive("hotline standby", []byte(address))
	return proof[:]
}

func (k *keys) isStandbyProof(proof []byte, address string) bool {
	return address != "" && hmac.Equal(proof, k.createStandbyProof(address))
}
