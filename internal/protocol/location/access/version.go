package access

import (
	"crypto/subtle"
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

const (
	// Version is the first byte of every packet. It versions every layer that a phone speaks.
	Version = 4
	// FirstStableVersion is the first whose phones understand a PacketUpgrade. Every later version keeps the
	// header, the probe and its reply, PacketReset, PacketUpgrade, and the ephemeral key at the start of an initiation.
	FirstStableVersion = 3

	upgradeLabel = "mist/3 upgrade notice"
)

// UpgradeTag authenticates a PacketUpgrade.
type UpgradeTag [crypt.LayerKeySize]byte

// ParseOutdated returns the kind and ID of a packet of an earlier version, and the rest as its Ciphertext.
func ParseOutdated(source []byte) (packet Packet, isOutdated bool) {
	if len(source) < headerSize || source[0] == 0 || source[0] >= Version {
		return packet, false
	}
	return Packet{Kind: PacketKind(source[1]), ID: AttachmentID(binary.BigEndian.Uint64(source[2:])), Ciphertext: source[headerSize:]}, true
}

// NewUpgradeNotice answers the initiation of an earlier version. It costs one X25519 operation.
func NewUpgradeNotice(staticKey *crypt.PrivateKey, initiation *Packet) (Packet, bool) {
	if len(initiation.Ciphertext) < crypt.PublicKeySize {
		return Packet{}, false
	}
	tag, isValid := staticKey.DeriveSharedKey([crypt.PublicKeySize]byte(initiation.Ciphertext), upgradeLabel)
	return Packet{Kind: PacketUpgrade, ID: initiation.ID, UpgradeTag: UpgradeTag(tag)}, isValid
}

// VerifyUpgradeNotice reports whether the portal of the handshake has sent notice.
func (i *Initiator) VerifyUpgradeNotice(notice *Packet) bool {
	ephemeral := crypt.ImportPrivateKey(crypt.Key(i.handshake.LocalEphemeral().Private))
	expected, isValid := ephemeral.DeriveSharedKey([crypt.PublicKeySize]byte(i.handshake.PeerStatic()), upgradeLabel)
	return isValid && subtle.ConstantTimeCompare(expected[:], notice.UpgradeTag[:]) == 1
}
