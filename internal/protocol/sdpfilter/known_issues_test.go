package sdpfilter

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestBatchPassesOneCandidateOfAComponent(t *testing.T) {
	knownissue.ExpectFailure(t, "the peer gets both candidates", func(t *testing.T) {
		f := &Filter{RelayAddresses: filter.RelayAddresses}
		batch := filterText(t, f, fmt.Sprintf("[%q,%q]", formatCandidate(1, udpPriority, 5000), formatCandidate(1, tcpPriority, 5002)))
		require.False(t, f.AdmitMessage([]byte(batch)) && strings.Count(batch, "typ relay") > 1, "the peer gets both candidates")
	})
}
