package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// validationRoundDuration exceeds a portal's five passes.
const validationRoundDuration = 6 * timing.NoticePeriod

func countAttachments(network *simnet.Network) (count int) {
	for _, portal := range network.GetLevel(topology.Portal) {
		if portal.IsRunning() {
			count += portal.GetAttachmentCount()
		}
	}
	return count
}

func startValidations(network *simnet.Network) {
	for _, portal := range network.GetLevel(topology.Portal) {
		if portal.IsRunning() {
			portal.StartValidation()
		}
	}
}

// requireUnchangedPortals runs for duration, in which no phone may replace a portal.
func requireUnchangedPortals(t *testing.T, network *simnet.Network, duration time.Duration) {
	t.Helper()
	initiations := network.Copy(isInitiation)
	network.Run(duration)
	require.Empty(t, initiations.Messages, "a phone has lost an attachment")
}

func TestValidationKeepsOnlyTheAttachmentsOfCurrentBindings(t *testing.T) {
	t.Parallel()
	network, caller, callee, named := startRedirectedPhone(t)
	network.Run(timing.MaxReplacementDelay)
	for range 5 {
		caller.Roam(1)
		network.Run(5 * time.Second)
	}
	require.Greater(t, countAttachments(network), 2*len(network.Phones))
	startValidations(network)
	requireUnchangedPortals(t, network, validationRoundDuration)
	require.Equal(t, 2*len(network.Phones), countAttachments(network))
	require.Equal(t, 1, countVersions(callee, callee.Version))
	named.CutPower()
	requireRing(t, network, caller, callee)
}

func TestValidationRemovesNoAttachmentWhileAGroupIsDown(t *testing.T) {
	t.Parallel()
	network, alice, _ := startPair(t)
	network.Run(time.Minute)
	startValidations(network)
	applyToAll(getLighthouses(network, alice), (*simnet.Router).CutPower)
	requireUnchangedPortals(t, network, validationRoundDuration)
}

func TestPhonesReplaceAPortalWithoutARegistrationAfterAFloodOfRedirects(t *testing.T) {
	t.Parallel()
	network := startRegion(t, 4, 8, func(*simnet.Phone) {})
	for _, relay := range network.GetLevel(topology.Relay) {
		relay.AddRedirects(1 << 18)
	}
	callee := network.Phones[0]
	lost, named := callee.GetPortals()[0], callee.GetPortals()[1]
	frames := network.Copy(simnet.AtHop(simnet.SpineToLighthouse), simnet.IsSignaling)
	lost.CutPower()
	network.Run(2 * timing.MaxReplacementDelay)
	require.NotEmpty(t, frames.Messages, "no relay has required a validation")
	requireNoNewVersions(t, network)
	caller := network.AddPhone("caller")
	network.Register(caller)
	named.CutPower()
	network.Run(timing.NoticePeriod)
	requireRing(t, network, caller, callee)
}
