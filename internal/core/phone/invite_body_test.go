package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func TestLighthouseReadsTheFormAndFragmentOfAnInvite(t *testing.T) {
	for _, b := range []body{
		{form: formInvite, fragment: fragment{index: 0, count: 1}},
		{form: formWithheldInvite, id: sampleID, fragment: fragment{index: 3, count: 5}},
		{form: formInvite, fragment: fragment{index: 5, count: 5}},
		{form: formCancel, secret: cancelSecret{17: 9}},
	} {
		encoded := signaling.PadBody(b.append(nil))
		require.Equal(t, b.form == formCancel, signaling.IsCancelBody(encoded))
		require.True(t, b.parse(encoded))
		require.Equal(t, b.id, signaling.GetCallID(encoded))
		if b.form != formCancel {
			index, count := signaling.GetFragmentPosition(encoded)
			require.Equal(t, []int{int(b.fragment.index), int(b.fragment.count)}, []int{index, count})
		}
	}
}
