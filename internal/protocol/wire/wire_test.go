package wire

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

type vector struct {
	name    string
	encoded []byte
}

func getVectors() []vector {
	token := NewToken(7, 8, 9)
	return []vector{
		{"Up frame", (&Up{Flags: FlagRetransmission, SpineGroup: 2, RelayGeneration: 5, Tag: 3, Route: append(token[:], make([]byte, TokenSize)...), Payload: []byte("mist")}).Append(nil, topology.Portal)},
		{"Down frame", (&Down{Flags: FlagRefusal, Delay: 20 * time.Millisecond, Route: token[:], Payload: (&Refusal{ReasonOverload, 3, time.Second}).Append(nil)}).Append(nil, topology.Portal)},
		{"Health report", (&Control{Kind: ControlHealth, Faults: 5}).Append(nil)},
		{"Spine envelope", (&SpineEnvelope{Generation: 1, Encapsulation: crypt.Encapsulation(codectest.Repeat(0xee, 32)), Sealed: []byte("mist")}).Append(nil, ClassRegister)},
	}
}

func TestVectors(t *testing.T) {
	for _, vector := range getVectors() {
		t.Run(vector.name, func(t *testing.T) { codectest.RequireVector(t, vector.name, vector.encoded) })
	}
}

func TestUnknownOptionsAreSkipped(t *testing.T) {
	up, down := Up{Tag: 3, Route: make([]byte, handle.RelaySize), Payload: []byte("mist")}, Down{Route: make([]byte, TokenSize), Payload: []byte("mist")}
	codectest.RequireSkipsOptions(t, up, up.Append(nil, topology.Relay), func(u *Up, data []byte) bool { return u.Parse(data, topology.Relay) })
	codectest.RequireSkipsOptions(t, down, down.Append(nil, topology.Portal), func(d *Down, data []byte) bool { return d.Parse(data, topology.Portal) })
	uplink := SpineUplink{LighthouseGroup: 0xffff, Payload: []byte("mist")}
	codectest.RequireSkipsOptions(t, uplink, uplink.Append(nil, ClassRegister), func(u *SpineUplink, data []byte) bool { return u.Parse(data, ClassRegister) })
	downlink := SpineDownlink{Kind: DownlinkDelivery, Payload: []byte{0xff, 0}, PaddedSize: 20}
	codectest.RequireSkipsOptions(t, downlink, downlink.Append(nil), (*SpineDownlink).Parse)
	for _, control := range []Control{
		{Kind: ControlRedirectRequest, Bucket: 3}, {Kind: ControlRedirects, Bucket: 256, Redirects: make([]byte, 2*RedirectSize)},
		{Kind: ControlGroupReturn}, {Kind: ControlHealth, Faults: math.MaxUint32}, {Kind: ControlDirectoryPoll, DirectoryVersion: math.MaxUint64}, {Kind: ControlDirectory, SignedDirectory: []byte{0xff}},
	} {
		codectest.RequireSkipsOptions(t, control, control.Append(nil), (*Control).Parse)
	}
}

// FuzzParse checks that each message has exactly one encoding, apart from optional fields.
func FuzzParse(f *testing.F) {
	for _, vector := range getVectors() {
		f.Add(vector.encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message := codec.SkipOptions(data)
		for level := topology.Portal; level <= topology.Spine; level++ {
			if up := new(Up); up.Parse(data, level) {
				require.Equal(t, message, up.Append(nil, level))
			}
			if down := new(Down); down.Parse(data, level) {
				require.Equal(t, message, down.Append(nil, level))
			}
		}
		for class := range ClassCount {
			if envelope := new(SpineEnvelope); envelope.Parse(data, class) {
				require.Equal(t, data, envelope.Append(nil, class))
			}
			if uplink := new(SpineUplink); uplink.Parse(data, class) {
				require.Equal(t, string(message), string(uplink.Append(nil, class)))
			}
		}
		if downlink := new(SpineDownlink); downlink.Parse(data) {
			require.Equal(t, message, downlink.Append(nil))
		}
		if control := new(Control); control.Parse(data) {
			require.Equal(t, message, control.Append(nil))
		}
		if refusal := new(Refusal); refusal.Parse(data) {
			require.Equal(t, data, refusal.Append(nil))
		}
	})
}
