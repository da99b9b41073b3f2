package linksetup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cloudflare/circl/dh/x25519"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/protocol/codec"
)

// A handshake message is
//
//	marker u8 | link.Version u8 | length u16 | Noise message
const (
	marker         = 0x80
	maxMessageSize = 2048
)

var (
	errMalformedMessage = errors.New("malformed handshake message")
	errOlderVersion     = rejectionError{fmt.Errorf("peer uses an older link protocol than %d; upgrade the peer", link.Version)}
	errNewerVersion     = rejectionError{fmt.Errorf("peer uses a newer link protocol than %d; upgrade this router", link.Version)}
)

func writeMessage(writer io.Writer, message []byte) error {
	_, err := writer.Write(append(binary.BigEndian.AppendUint16([]byte{marker, link.Version}, uint16(len(message))), message...))
	return err
}

func readMessage(reader io.Reader) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint16(prefix[2:])
	switch {
	case prefix[0] == marker && prefix[1] < link.Version:
		return nil, errOlderVersion
	case prefix[0] == marker && prefix[1] > link.Version:
		return nil, errNewerVersion
	case prefix[0] != marker || size > maxMessageSize:
		return nil, errMalformedMessage
	}
	message := make([]byte, size)
	_, err := io.ReadFull(reader, message)
	return message, err
}

// offer is what each end tells the other once that one is authenticated. It may start with optional fields.
type offer struct {
	index    uint16
	keyShare x25519.Key
	// unixTime is the sender's wall clock.
	unixTime    int64
	certificate []byte
	// bootID is the sender's getBootID, in the optional field optionBootID.
	bootID uint32
}

const optionBootID = codec.OptionBit

func (o *offer) transcode(c *codec.Codec) {
	codec.Uint64(c, &o.unixTime)
	codec.Uint16(c, &o.index)
	c.Array(o.keyShare[:])
	c.Rest(&o.certificate)
}

func (o *offer) encode() []byte {
	return codec.Append(codec.AppendUint32Option(nil, optionBootID, o.bootID), o.transcode)
}

func (o *offer) parse(source []byte) bool {
	o.bootID = codec.GetUint32Option(source, optionBootID)
	return codec.Parse(codec.SkipOptions(source), o.transcode)
}
