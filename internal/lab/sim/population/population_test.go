package population

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/sdp/v3"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/crypt"
)

const drawCount = 50_000

func countByCountry(p *Population, identities []history.Identity) map[int]int {
	counts := map[int]int{}
	for _, identity := range identities {
		counts[p.GetCountry(identity)]++
	}
	return counts
}

func TestCountriesFollowZipf(t *testing.T) {
	p := New(&workload.Workload{Phones: 2500, Population: workload.Population{CountryZipf: 1, Offline: 0.1}}, 4)
	for country, count := range countByCountry(p, p.GetOrder()) {
		require.InDelta(t, 1200/(country+1), count, 1)
	}
	require.Equal(t, 2250, p.GetPoweredCount())
	require.Equal(t, 2250, slices.IndexFunc(p.GetOrder(), p.IsOffline))
}

func TestOtherCountriesShareWhatTheLargestLeaves(t *testing.T) {
	p := New(&workload.Workload{Phones: 1000, Population: workload.Population{CountryZipf: 1, LargestCountryShare: 0.75}}, 3)
	require.InDeltaMapValues(t, map[int]int{0: 750, 1: 150, 2: 100}, countByCountry(p, p.GetOrder()), 1)
}

func TestCalleeShares(t *testing.T) {
	p := New(&workload.Workload{Phones: 4000, Population: workload.Population{SameCountry: 0.3}}, 4)
	random, phase := NewRandom(1, StreamWorker, 0), &workload.Phase{HotIdentity: 0.1, HotCountry: 0.2}
	const caller, callerCountry = 3500, 3
	var others []history.Identity
	for range drawCount {
		if callee := p.DrawCallee(random, phase, caller, callerCountry); callee != p.HotIdentity {
			others = append(others, callee)
		}
	}
	require.NotContains(t, others, history.Identity(caller))
	require.InDelta(t, 0.9, float64(len(others))/drawCount, 0.01)
	counts := countByCountry(p, others)
	require.InDelta(t, 0.7*0.3, float64(counts[callerCountry])/drawCount, 0.01)
	require.InDelta(t, 0.2+0.7*0.7/3, float64(counts[0])/drawCount, 0.01)
}

func TestCalleesFollowZipf(t *testing.T) {
	p := New(&workload.Workload{Phones: 1000, Population: workload.Population{CalleeZipf: 1}}, 1)
	random, counts := NewRandom(1, StreamWorker, 0), make([]int, 1000)
	for range drawCount {
		counts[p.DrawCallee(random, &workload.Phase{}, 0, 0)]++
	}
	slices.Sort(counts)
	require.InDelta(t, 2, float64(counts[999])/float64(counts[998]), 0.15)
	require.InDelta(t, 1/(math.Log(1000)+0.577), float64(counts[999])/drawCount, 0.01)
}

func TestFewerPhonesThanCountries(t *testing.T) {
	p := New(&workload.Workload{Phones: 2, Population: workload.Population{SameCountry: 0.5, CalleeZipf: 10}}, 40)
	random := NewRandom(1, StreamWorker, 0)
	for country := range 40 {
		require.EqualValues(t, 1, p.DrawCallee(random, &workload.Phase{HotIdentity: 0.3, HotCountry: 0.3}, 0, country))
		require.NotEqual(t, country, p.DrawOtherCountry(random, country))
	}
}

func TestPowerCutSpillsIntoTheNextCountry(t *testing.T) {
	p := New(&workload.Workload{Phones: 400}, 4)
	random := NewRandom(1, StreamEvent, 0)
	require.Equal(t, map[int]int{0: 100, 1: 50}, countByCountry(p, p.SelectPowerCut(random, &workload.Event{Phones: 150, Countries: 1})))
	require.Len(t, countByCountry(p, p.SelectPowerCut(random, &workload.Event{Phones: 60, Countries: 3})), 3)

	p = New(&workload.Workload{Phones: 400, Population: workload.Population{Offline: 0.5}}, 4)
	require.ElementsMatch(t, p.GetOrder()[:200], p.SelectPowerCut(random, &workload.Event{Phones: 400, Countries: 9}))
}

func TestPlanShares(t *testing.T) {
	load := &workload.Workload{
		Callee: workload.Callee{Answer: 0.7, Reject: 0.1, Ignore: 0.2, RingTime: time.Second, HoldTime: time.Minute},
		Caller: workload.Caller{Cancel: 0.05, Timeout: time.Minute},
	}
	var responses [3]float64
	var cancelShare, meanHold float64
	for call := range uint64(drawCount) {
		plan := DrawPlan(load, call*256)
		responses[plan.Response] += 1.0 / drawCount
		meanHold += plan.HoldTime.Seconds() / drawCount
		if plan.Cancels {
			cancelShare += 1.0 / drawCount
			require.Less(t, plan.CancelTime, plan.RingTime)
		}
	}
	require.InDeltaSlice(t, []float64{0.7, 0.1, 0.2, 0.05}, append(responses[:], cancelShare), 0.006)
	require.InEpsilon(t, 60, meanHold, 0.02)
}

func TestAddressesAreDistinctAndAboveTheRouters(t *testing.T) {
	secrets, seen := NewSecrets(crypt.Key{1}), map[netip.Addr]bool{}
	phoneRange := [2]netip.Addr{netip.MustParseAddr("127.32.0.0"), netip.MustParseAddr("127.255.255.254")}
	for serial := range uint64(drawCount) {
		address := secrets.DeriveAddress(serial)
		require.False(t, seen[address] || address.Less(phoneRange[0]) || phoneRange[1].Less(address), address)
		seen[address] = true
	}
}

func TestSecretsDependOnTheirRoot(t *testing.T) {
	first, again, second := NewSecrets(crypt.Key{1}), NewSecrets(crypt.Key{1}), NewSecrets(crypt.Key{2})
	require.Equal(t, first.DerivePrivateKey(7), again.DerivePrivateKey(7))
	require.NotEqual(t, first.DerivePrivateKey(7), first.DerivePrivateKey(8))
	require.NotEqual(t, first.DerivePrivateKey(7), second.DerivePrivateKey(7))
	require.NotEqual(t, first.FormatDisplayName(7), second.FormatDisplayName(7))
}

func FuzzParseToken(f *testing.F) {
	secrets := NewSecrets(crypt.Key{1})
	f.Add(secrets.AppendDescription(nil, Token{Call: 1, Caller: 2, Callee: 3, Author: history.Callee, IsRollCall: true}, 99))
	f.Fuzz(func(t *testing.T, description []byte) {
		if token, isValid := ParseToken(description); isValid {
			size := max(len(description), workload.MinDescriptionSize)
			encoded := secrets.AppendDescription(nil, token, size)
			require.Len(t, encoded, size)
			parsed, _ := ParseToken(encoded)
			require.Equal(t, token, parsed)
		}
	})
}

func TestSDPIsValidFreshAndCarriesItsToken(t *testing.T) {
	const callCount = 1000
	secrets, videoCount, fingerprints := NewSecrets(crypt.Key{1}), 0, map[string]bool{}
	for call := range uint64(callCount) {
		for _, author := range []history.Side{history.Caller, history.Callee} {
			token := Token{Call: call, Caller: 7, Callee: workload.MaxPhones - 1, Author: author, IsRollCall: call%2 == 0}
			description := secrets.AppendSDP(nil, token)
			parsed, isValid := secrets.ParseSDPToken(description)
			require.True(t, isValid)
			require.Equal(t, token, parsed)
			require.Contains(t, string(description), secrets.DescriptionMarker)
			require.Contains(t, string(description), " typ relay ")
			var session sdp.SessionDescription
			require.NoError(t, session.Unmarshal(description))
			videoCount += len(session.MediaDescriptions) - 1
			fingerprint, _ := session.MediaDescriptions[0].Attribute("fingerprint")
			fingerprints[fingerprint] = true
		}
	}
	require.Len(t, fingerprints, 2*callCount)
	require.InEpsilon(t, 2*callCount/5, videoCount, 0.15)
	_, isValid := secrets.ParseSDPToken([]byte("v=0"))
	require.False(t, isValid)
}
