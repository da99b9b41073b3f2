package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Each identity has a displaced device that was never told, and a holder that does something at a random
// time after the loss.
func TestHoldersReturnAfterTheirGroupLosesAllDisks(t *testing.T) {
	t.Parallel()
	actions := []func(*simnet.Phone){
		func(*simnet.Phone) {}, func(p *simnet.Phone) { p.Roam(2) }, (*simnet.Phone).Reboot, (*simnet.Phone).Login,
	}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, caller, others := startPopulation(t, simnet.Config{Seed: seed})
			random := rand.New(rand.NewPCG(seed, 0))
			drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(timing.BindingRefreshInterval))) }
			var displaced, holders []*simnet.Phone
			for index := range 2 * len(actions) {
				p := network.AddPhoneInGroup(fmt.Sprint("member-", index), 1)
				displaced, holders = append(displaced, p), append(holders, p.AddDevice())
			}
			network.Register(displaced...)
			outage := network.Block(simnet.ToNodes(network.Routers...), simnet.ToNodes(displaced...))
			network.Register(holders...)
			network.Run(timing.CoreLifetime)
			outage.Heal()
			network.WipeGroup(1)
			for index, holder := range holders {
				require.True(t, displaced[index].IsRegistered())
				network.Schedule(drawDelay(), func() { actions[index/2](holder) })
				if index%2 == 1 {
					network.Schedule(drawDelay(), displaced[index].Reboot)
				}
			}
			network.Run(timing.BindingRecoveryTime)
			requireAllRing(t, network, caller, append(others, holders...))
			for _, p := range displaced {
				require.True(t, p.IsOffline(), p.Name)
			}
		})
	}
}

func TestPortalsCannotTellWhichGroupIsDownOrEmpty(t *testing.T) {
	t.Parallel()
	network, caller, _ := startPopulation(t, simnet.Config{})
	// After a loss of data, every refresh draws the same notice through one portal.
	for noticeCount, fail := range []func(){
		func() { applyToAll(network.GetGroup(topology.Lighthouse, 1), (*simnet.Router).CutPower) },
		func() { network.WipeGroup(1) },
	} {
		fail()
		up := network.Copy(simnet.AtHop(simnet.PortalToRelay), isRegistration)
		down := network.Copy(simnet.AtHop(simnet.RelayToPortal), simnet.IsSignaling)
		network.Run(timing.BindingRefreshInterval)
		require.Len(t, up.Messages, len(network.Phones))
		for _, message := range up.Messages {
			require.Len(t, message.Data, len(up.Messages[0].Data))
		}
		require.Len(t, down.Messages, noticeCount*len(network.Phones))
		for _, message := range down.Messages {
			require.Len(t, message.Data, len(down.Messages[0].Data))
		}
	}
	for _, p := range network.Phones {
		require.Equal(t, 1, countVersions(p, getBinding(network, p).Version), "a refresh must write no new version")
	}
	requireRing(t, network, caller, network.Phones[1])
}

func TestPhonesReturnInTimeDespiteALostRefresh(t *testing.T) {
	t.Parallel()
	for _, natTimeout := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		t.Run(natTimeout.String(), func(t *testing.T) {
			t.Parallel()
			network, caller, phones := startPopulation(t, simnet.Config{})
			network.Conditions.NATTimeout = natTimeout
			for _, p := range network.Phones {
				p.Roam(p.Region)
			}
			network.Run(time.Second)
			network.WipeGroup(1)
			var drops []*simnet.Rule
			for _, p := range network.Phones {
				drops = append(drops, network.Drop(simnet.SentBy(p), simnet.AtHop(simnet.SpineToLighthouse), isRegistration).Limit(1))
			}
			network.Run(timing.BindingRecoveryTime)
			for _, drop := range drops {
				require.True(t, drop.HasMatched())
			}
			requireAllRing(t, network, caller, phones)
		})
	}
}

func TestHangupArrivesOnceALostBindingIsRestored(t *testing.T) {
	t.Parallel()
	for _, side := range sides {
		t.Run(sideNames[side], func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
			network.Register(alice, bob)
			call := network.Connect(alice, bob)
			network.WipeGroup(alice.Identity.Group)
			network.Drop(simnet.SentBy(alice), simnet.AtHop(simnet.SpineToLighthouse), isRegistration).Limit(1)
			require.NoError(t, call.Hangup(side))
			require.True(t, network.RunUntil(call.HasEnded, timing.BindingRecoveryTime))
			require.Equal(t, phone.ReasonPeerHangup, call.EndReasons[1-side])
		})
	}
}
