package hotline

import (
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"github.com/vanterra/mist/internal/app/hotline/queue"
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

// sealReceipt returns the copy of record that its member's phone keeps. It lacks the address, which the phone's call authenticates.
func (k *keys) sealReceipt(record queue.CallbackRecord) []byte {
	receipt, _ := binary.Append(nil, binary.BigEndian, [3]int64{int64(record.Key), record.Term, record.Serial}) // The type has a fixed size.
	mac := (*crypt.Key)(k).Derive("hotline receipt", slices.Concat(receipt, []byte(record.Address)))
	return append(receipt, mac[:16]...)
}

// openReceipt reports whether the hotline has issued receipt to the member with address.
func (k *keys) openReceipt(receipt []byte, address string) (_ queue.CallbackRecord, isAuthentic bool) {
	var fields [3]int64
	_, err := binary.Decode(receipt, binary.BigEndian, &fields)
	record := queue.CallbackRecord{Key: hotline.Key(fields[0]), Term: fields[1], Serial: fields[2], Address: address}
	return record, err == nil && hmac.Equal(receipt, k.sealReceipt(record))
}

// createStandbyProof shows that the member with address has the hotline's key. The call authenticates that member.
func (k *keys) createStandbyProof(address string) []byte {
	proof := (*crypt.Key)(k).Derive("hotline standby", []byte(address))
	return proof[:]
}

func (k *keys) isStandbyProof(proof []byte, address string) bool {
	return address != "" && hmac.Equal(proof, k.createStandbyProof(address))
}
