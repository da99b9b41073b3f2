package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// callDuringRenewal starts an attempt of the callee of ended, whose suspension has started a renewal of its tenure that cannot commit.
func callDuringRenewal(t *testing.T, network *simnet.Network, ended *simnet.Call, callee *simnet.Phone) *simnet.Call {
	t.Helper()
	caller := ended.GetPhone(phone.SideCallee)
	require.NoError(t, ended.Hangup(phone.SideCallee))
	require.NoError(t, caller.StartSuspension())
	require.NoError(t, caller.StopAwaitingReceipts())
	network.Run(15 * time.Second)
	caller.LoginWithoutTakeover()
	return startCall(t, caller, callee, simnet.CallOptions{})
}

func TestAttemptDuringARenewalIsUnavailableWhileTheCallersGroupIsDown(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	ended := network.Connect(alice, bob)
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
	call := callDuringRenewal(t, network, ended, alice)
	require.True(t, network.RunUntil(call.HasOutcome, 15*time.Second))
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
	network.Heal()
	network.WaitUntil(bob.IsRegistered, ended.HasEnded)
	network.Run(5 * time.Second)
	require.False(t, call.HasRung() || call.IsReported())
}

func TestAttemptDuringARenewalIsUnavailableWhileTheCallersHomeIsCutOff(t *testing.T) {
	t.Parallel()
	network := startHomes(t, newHomesConfig())
	alice, bob := globalOutside.register(network, "alice"), member{homeRegion, plainRegion}.register(network, "bob")
	require.NoError(t, bob.SetSubscription())
	ended := network.Connect(alice, bob)
	cut := network.CutRegion(homeRegion)
	defer cut.Repair()
	call := callDuringRenewal(t, network, ended, alice)
	require.True(t, network.RunUntil(call.HasOutcome, 3*time.Second))
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
}

// The renewal has committed in one case, and its reply is lost. An attempt by the old tenure would end with that tenure.
func TestAttemptDuringARenewalConnectsUnderTheNewTenure(t *testing.T) {
	t.Parallel()
	for name, hop := range map[string]simnet.Hop{"lost request": simnet.PortalToRelay, "lost reply": simnet.RelayToPortal} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			carol := network.AddPhone("carol")
			network.Register(carol)
			ended, tenure := network.Connect(alice, bob), getBinding(network, bob).Tenure
			network.Run(10 * time.Second)
			loss := network.Drop(simnet.AtHop(hop), func(message *simnet.Message) bool { return isInCall(message) || isRegistration(message) })
			call := callDuringRenewal(t, network, ended, carol)
			network.Run(time.Second)
			require.False(t, call.HasRung() || call.HasOutcome())
			loss.Remove()
			requireConnection(t, network, call)
			require.Greater(t, getBinding(network, bob).Tenure, tenure)
			requireHangup(t, network, call, phone.SideCaller)
		})
	}
}
