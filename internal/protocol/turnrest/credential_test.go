package turnrest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestCredentialDependsOnlyOnTheHour(t *testing.T) {
	view, start := &topology.View{HandleEpoch: 24 * time.Hour}, time.Unix(1_800_000_000, 0)
	issuer := NewIssuer(view)
	// Without a secret, a credential holds only the start of the hour.
	require.Equal(t, Credential{MAC: [20]byte{0x6b, 0x49, 0xd2, 0x00}}, issuer.IssueCredential(start.Add(time.Hour-time.Second)))

	view.TURNSecret = topology.TURNSecret{Generation: 3, Text: "secret"}
	issuer = NewIssuer(view)
	credential := issuer.IssueCredential(start)
	require.Equal(t, "1800090000", credential.GetUsername())
	// printf 1800090000 | openssl dgst -sha1 -hmac secret -binary | base64
	require.Equal(t, "XNjDScrTBFY3tXX0sroTP3q1m5w=", credential.GetPassword())
	require.Equal(t, credential, issuer.IssueCredential(start.Add(time.Hour-time.Second)))
	require.NotEqual(t, credential.MAC, issuer.IssueCredential(start.Add(time.Hour)).MAC)
}
