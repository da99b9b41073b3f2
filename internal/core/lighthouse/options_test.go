package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

func TestUnknownOptionsAreSkipped(t *testing.T) {
	referred := referral{kind: signaling.KindReferForward, count: 1, payload: []byte{0xff}}
	codectest.RequireSkipsOptions(t, referred, codec.Append(nil, referred.transcode), (*referral).parse)
	suspension := notice{kind: signaling.KindSuspensionNotice, version: 2}
	codectest.RequireSkipsOptions(t, suspension, codec.Append(nil, suspension.transcode), (*notice).parse)
}

func FuzzNotice(f *testing.F) {
	f.Add((&notice{kind: signaling.KindSuspensionNotice, version: 2}).append(nil))
	f.Add((&notice{kind: signaling.KindTokenGoneNotice, tokenID: 3}).append(nil))
	f.Add((&notice{kind: signaling.KindDisplacementNotice, displacement: displacementCopy{lifetime: time.Second}}).append(nil))
	f.Add((&notice{kind: signaling.KindPushNotice, lifetimeSeconds: 4}).append(nil))
	f.Add(slices.Concat([]byte{byte(signaling.KindRecordNotice)}, make([]byte, 80), []byte{0, 1, 7}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if message := new(notice); message.parse(encoded) {
			require.Equal(t, codec.SkipOptions(encoded), message.append(nil))
		}
	})
}
