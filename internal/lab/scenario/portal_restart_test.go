package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// startRegion returns a network with one region of portalCount portals. configure runs for each phone before its login.
func startRegion(t *testing.T, portalCount, phoneCount int, configure func(*simnet.Phone)) *simnet.Network {
	t.Helper()
	shape := simnet.DefaultShape
	shape.Regions, shape.PortalsPerRegion, shape.LighthouseGroups, shape.SpineGroups = 1, portalCount, 1, 1
	network := simnet.Start(t, simnet.Config{Shape: shape})
	for index := range phoneCount {
		configure(network.AddPhone(fmt.Sprint("phone-", index)))
	}
	network.Register(network.Phones...)
	network.Run(time.Minute)
	return network
}

// restartByRunbook drains portal as its process does on SIGTERM, starts it again after downtime, and returns once it is ready.
func restartByRunbook(network *simnet.Network, portal *simnet.Router, downtime time.Duration) {
	portal.Drain()
	network.Run(timing.DrainQuietPeriod)
	network.RunUntil(func() bool {
		return !slices.ContainsFunc(network.Phones, func(p *simnet.Phone) bool { return p.IsPowered() && slices.Contains(p.GetPortals(), portal) })
	}, timing.DrainTimeout-timing.DrainQuietPeriod)
	portal.Crash()
	network.Run(downtime)
	portal.Restart()
	network.WaitUntil(portal.IsReady)
}

// Every phone loses both portals that its binding names, and the relays then lose their redirects.
func TestRollingRestartCausesNoRegistration(t *testing.T) {
	t.Parallel()
	for _, portalCount := range []int{2, 3, 4, 25} {
		for _, pause := range []time.Duration{0, 25 * time.Second, timing.MaxReplacementDelay} {
			for _, usesWebSocket := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d portals, pause %s, WebSocket %t", portalCount, pause, usesWebSocket), func(t *testing.T) {
					t.Parallel()
					network := startRegion(t, portalCount, 40, func(p *simnet.Phone) { p.UsesWebSocket = usesWebSocket })
					for index, portal := range network.GetLevel(topology.Portal) {
						restartByRunbook(network, portal, time.Duration(index%3)*2*time.Second)
						network.Run(pause)
					}
					network.Run(timing.MaxReplacementDelay)
					requireNoNewVersions(t, network)
					applyToAll(network.GetLevel(topology.Relay), (*simnet.Router).Restart)
					network.Run(timing.LinkQuarantineTime + timing.NoticePeriod)
					for _, callee := range network.Phones[1:] {
						requireRing(t, network, network.Phones[0], callee)
					}
				})
			}
		}
	}
}

var wakeLinks = map[string]func(*simnet.Phone){
	"ordinary":    func(*simnet.Phone) {},
	"wrong clock": func(p *simnet.Phone) { p.WallClockOffset = time.Minute },
	"satellite":   func(p *simnet.Phone) { p.ExtraDelay = 300 * time.Millisecond },
	"slow":        func(p *simnet.Phone) { p.ExtraDelay = 600 * time.Millisecond },
	"WebSocket":   func(p *simnet.Phone) { p.UsesWebSocket = true },
}

// A second row for one wake would show a lighthouse who is in the region of the failed portal.
func TestWakeAtAFailedPortalRegistersOnce(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*testing.T, *simnet.Network, *simnet.Router){
		"power loss": func(_ *testing.T, _ *simnet.Network, portal *simnet.Router) { portal.CutPower() },
		"drain":      func(t *testing.T, _ *simnet.Network, portal *simnet.Router) { drain(t, portal) },
		"block": func(_ *testing.T, network *simnet.Network, portal *simnet.Router) {
			network.Separate(simnet.ToNodes(portal), simnet.ToNodes(network.Phones...))
		},
	}
	for faultName, fail := range faults {
		for linkName, configure := range wakeLinks {
			for _, delay := range []time.Duration{0, 40 * time.Second} {
				t.Run(fmt.Sprintf("%s, %s, after %s", faultName, linkName, delay), func(t *testing.T) {
					t.Parallel()
					network := startRegion(t, 4, 24, configure)
					versions := map[*simnet.Phone]uint64{}
					for _, p := range network.Phones {
						suspendPhone(t, network, p)
						versions[p] = p.SavedVersion
					}
					fail(t, network, network.GetLevel(topology.Portal)[0])
					network.Run(delay)
					for _, p := range network.Phones {
						p.Wake()
					}
					network.Run(30 * time.Second)
					for _, p := range network.Phones {
						require.Equal(t, versions[p]+1, p.Version, "%s has registered again", p.Name)
						require.True(t, p.HasTwoBoundPortals(), p.Name)
					}
				})
			}
		}
	}
}

func TestSuccessorOfAReservedTokenReceivesCalls(t *testing.T) {
	t.Parallel()
	for _, wallClockOffset := range []time.Duration{0, time.Minute} {
		network := startRegion(t, 6, 1, func(p *simnet.Phone) { p.WallClockOffset = wallClockOffset })
		callee := network.Phones[0]
		suspendPhone(t, network, callee)
		loss := network.Drop(simnet.To(callee), selectLaterResponses())
		version, redirects := callee.SavedVersion, network.Copy(isSharedRedirect)
		callee.Wake()
		network.WaitUntil(func() bool { return len(loss.Messages) == 5 }) // The phone then leaves the reserved portal.
		named := callee.GetPortals()[0]
		loss.Remove()
		network.WaitUntil(callee.HasTwoBoundPortals)
		require.Equal(t, version+1, callee.Version)
		require.NotEmpty(t, redirects.Messages)
		caller := network.AddPhone("caller")
		network.Separate(simnet.ToNodes(named), simnet.ToNodes(caller))
		network.Register(caller)
		named.CutPower()
		requireRing(t, network, caller, callee)
	}
}

// selectLaterResponses returns the filter of all handshake responses but the first.
func selectLaterResponses() simnet.Filter {
	responseCount := 0
	return func(message *simnet.Message) bool {
		if !isHandshakeResponse(message) {
			return false
		}
		responseCount++
		return responseCount > 1
	}
}

func TestLostResponseOfARestartedPortalCausesNoRegistration(t *testing.T) {
	t.Parallel()
	network := startRegion(t, 2, 1, func(*simnet.Phone) {})
	loss := network.Drop(isHandshakeResponse).Limit(1)
	restartByRunbook(network, network.GetLevel(topology.Portal)[0], 0)
	network.Run(time.Minute)
	require.Len(t, loss.Messages, 1)
	requireNoNewVersions(t, network)
}

// isSharedRedirect selects the messages by which a relay passes on each redirect that it has stored.
func isSharedRedirect(message *simnet.Message) bool {
	var control wire.Control
	return message.From.Level == topology.Relay && message.Class == wire.ClassControl && control.Parse(message.Data) && len(control.Redirects) > 0
}

// The only redirect in a quiet relay would show the callee's portal.
func TestLostHandshakesOfAWakeCauseNoRedirect(t *testing.T) {
	t.Parallel()
	for _, wallClockOffset := range []time.Duration{0, time.Minute} {
		for lostCount := 1; lostCount <= 4; lostCount++ {
			network := startRegion(t, 4, 1, func(p *simnet.Phone) { p.WallClockOffset = wallClockOffset })
			p := network.Phones[0]
			suspendPhone(t, network, p)
			loss := network.Drop(simnet.To(p), selectLaterResponses()).Limit(lostCount)
			redirects := network.Copy(isSharedRedirect)
			p.Wake()
			network.Run(30 * time.Second)
			require.Len(t, loss.Messages, lostCount)
			require.True(t, p.HasTwoBoundPortals())
			require.Empty(t, redirects.Messages, "clock offset %s, %d lost", wallClockOffset, lostCount)
		}
	}
}

// The notices of a takeover end after 90 s, so only a registration tells the device of it.
func TestPhoneRegistersAfterAnOutageWhicheverPortalAnswersFirst(t *testing.T) {
	t.Parallel()
	network := startRegion(t, 4, 1, func(*simnet.Phone) {})
	p := network.Phones[0]
	outage, lostResponses := network.Drop(simnet.To(p)), network.Drop(simnet.To(p), isHandshakeResponse)
	p.AddDevice().Login()
	network.Run(200 * time.Second)
	outage.Remove()
	network.WaitUntil(p.IsCallable)
	lostResponses.Remove()
	require.True(t, network.RunUntil(p.IsOffline, 30*time.Second))
}

func TestWakesDuringARollingRestartRegisterOnce(t *testing.T) {
	t.Parallel()
	for _, portalCount := range []int{2, 4} {
		for name, configure := range wakeLinks {
			t.Run(fmt.Sprintf("%d portals, %s", portalCount, name), func(t *testing.T) {
				t.Parallel()
				network := startRegion(t, portalCount, 40, configure)
				versions := map[*simnet.Phone]uint64{}
				for _, p := range network.Phones {
					suspendPhone(t, network, p)
					versions[p] = p.SavedVersion
				}
				for index, p := range network.Phones {
					network.Schedule(time.Duration(index*portalCount)*200*time.Millisecond, p.Wake)
				}
				for _, portal := range network.GetLevel(topology.Portal) {
					restartByRunbook(network, portal, 2*time.Second)
				}
				network.Run(timing.MaxReplacementDelay)
				for _, p := range network.Phones {
					require.Equal(t, versions[p]+1, p.Version, "%s has registered again", p.Name)
					require.True(t, p.HasTwoBoundPortals(), p.Name)
					requireOnlyUsedAttachments(t, network, p)
				}
			})
		}
	}
}
