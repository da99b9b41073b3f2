package issuer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const offeredHome topology.Home = 7

func inviteWithOffer(t *testing.T, i *Issuer) enrollment.Code {
	codes, err := i.CreateInvitations([]enrollment.Record{{DisplayName: "Alice", Home: offeredHome}}, testTime, testTime.Add(time.Hour))
	require.NoError(t, err)
	require.Equal(t, offeredHome, codes[0].OfferedHome)
	return codes[0]
}

func newRedemption(t *testing.T, i *Issuer, code enrollment.Code, home topology.Home) *enrollment.Request {
	address := identity.Address{ID: alice, Home: home}
	sealed, err := code.Secret.Seal(i.keys.Exchange.Public, address, i.random)
	require.NoError(t, err)
	return &enrollment.Request{NewMember: address, Secret: sealed}
}

func TestIssuerCertifiesOnlyTheFirstChoiceOfAnOfferedHome(t *testing.T) {
	i := newIssuer(t)
	isGranted := func(request *enrollment.Request) bool { return submitRequest(t, i, request, testTime).IsGranted }
	require.False(t, isGranted(newRedemption(t, i, inviteAlice(t, i, testTime), offeredHome)), "the code has no offer")
	for chosen, other := range map[topology.Home]topology.Home{offeredHome: topology.GlobalHome, topology.GlobalHome: offeredHome} {
		code := inviteWithOffer(t, i)
		require.False(t, isGranted(newRedemption(t, i, code, offeredHome+1)))
		altered := newRedemption(t, i, code, chosen)
		altered.NewMember.Home = other
		require.False(t, isGranted(altered), "a lighthouse cannot change the choice")
		reply := submitRequest(t, i, newRedemption(t, i, code, chosen), testTime)
		require.Equal(t, identity.Address{ID: alice, Home: chosen}, reply.Certificate.GetAddress())
		require.False(t, isGranted(newRedemption(t, i, code, other)))
		require.True(t, isGranted(newRedemption(t, i, code, chosen)))
	}
}

func TestRenewalKeepsTheHomeAndItsReserve(t *testing.T) {
	i := newIssuer(t)
	first := submitRequest(t, i, newRedemption(t, i, inviteWithOffer(t, i), offeredHome), testTime).Certificate
	renewalTime := testTime.AddDate(0, 7, 0)
	renewed := submitRequest(t, i, &enrollment.Request{IsRenewal: true, Certificate: first}, renewalTime).Certificate
	require.Equal(t, first.GetAddress(), renewed.GetAddress())
	require.WithinDuration(t, renewalTime.Add(i.file.Lifetime+timing.MaxCutDuration), renewed.GetExpiry(), 24*time.Hour)

	for home, expected := range map[topology.Home]bool{offeredHome: true, topology.GlobalHome: false} {
		certificate, err := identity.IssueCertificateForAddress(earlierKey, identity.Address{ID: alice, Home: home}, "Alice", first.GetExpiry())
		require.NoError(t, err)
		reply := submitRequest(t, i, &enrollment.Request{IsRenewal: true, Certificate: certificate}, renewalTime)
		require.Equal(t, expected, reply.IsGranted, "an earlier key, which may be seized, counts only with the recorded home")
	}
}
