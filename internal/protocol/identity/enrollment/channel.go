package enrollment

import (
	"crypto/ed25519"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
)

const (
	datagramVersion = 2

	// MaxDatagramSize is the length of the longest datagram between a lighthouse and the issuer, a full RowMessage.
	MaxDatagramSize = 1 + crypt.LayerOverhead + MaxCodeRowCount*CodeRowSize
	// requestDatagramSize is the length of a Datagram with a Request.
	requestDatagramSize = 1 + crypt.LayerOverhead + len(ReturnHandle{}) + requestSize
)

// Keys is one generation of the issuer's keys. Lighthouses get only Channel.
type Keys struct {
	Signing  ed25519.PrivateKey
	Exchange *crypt.PrivateKey
	Channel  crypt.LayerKey

	rowKey, checkpointKey crypt.Key
}

// DeriveKeys returns the keys of seed. channelGeneration changes only Channel.
func DeriveKeys(seed crypt.Key, channelGeneration uint32) *Keys {
	signing, channel := seed.Derive("issuer signing key", nil), seed.DeriveGeneration("issuer channel key", channelGeneration)
	return &Keys{
		ed25519.NewKeyFromSeed(signing[:]), crypt.NewPrivateKey(seed.Derive("issuer exchange key", nil)), channel,
		seed.Derive("issuer code row key", nil), seed.Derive("issuer checkpoint key", nil),
	}
}

// IssuerFaults holds the reasons for which a running issuer does not answer requests.
type IssuerFaults struct {
	HasStorageError bool
	// LacksLeader is set while some slot has no leader that polls the issuer.
	LacksLeader bool
}

// ReturnHandle is the route to a phone, which only the lighthouse process that sealed it opens.
type ReturnHandle [crypt.LayerOverhead + 8 + 1 + 2 + handle.SpineSize + crypt.LayerKeySize]byte

// Datagram carries a Request from a lighthouse to the issuer (crypt.Uplink), or a Reply back (crypt.Downlink).
type Datagram struct {
	Return  ReturnHandle
	Message []byte
}

// Seal appends the datagram to destination.
func (d *Datagram) Seal(destination []byte, channelKey crypt.LayerKey, direction crypt.Direction) []byte {
	var plaintext [requestDatagramSize]byte
	defer clear(plaintext[:])
	return channelKey.Seal(append(destination, datagramVersion), direction, append(append(plaintext[:0], d.Return[:]...), d.Message...))
}

// Open overwrites d and reports whether sealed is authentic. Message is appended to buffer.
func (d *Datagram) Open(buffer, sealed []byte, channelKey crypt.LayerKey, direction crypt.Direction) bool {
	if len(sealed) == 0 || len(sealed) > requestDatagramSize || sealed[0] != datagramVersion {
		return false
	}
	plaintext, isAuthentic := channelKey.Open(buffer, direction, sealed[1:])
	if !isAuthentic || len(plaintext) < len(d.Return) {
		return false
	}
	d.Return, d.Message = ReturnHandle(plaintext), plaintext[len(d.Return):]
	return true
}
