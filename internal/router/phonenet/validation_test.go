package phonenet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRegisteredConnectionsThatFillTheTableStartAValidation(t *testing.T) {
	const capacity = 16
	for packet, isValidationExpected := range map[string]bool{"register": true, "attach": false} {
		p := startPortal(t, capacity)
		for range capacity {
			require.NotNil(t, p.connectPhone(packet))
		}
		p.Call(t.Context(), func() { require.Zero(t, p.validationCount) })
		p.connectPhone("probe")
		p.Call(t.Context(), func() { require.Equal(t, isValidationExpected, p.validationCount > 0, packet) })
	}
}
