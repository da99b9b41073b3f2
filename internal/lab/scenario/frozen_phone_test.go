package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// A driver treats the end of a freeze as a change of network, although the IP address usually stays.
func TestPushThatContinuesAFrozenPhoneLeavesOnlyItsOwnAttachments(t *testing.T) {
	t.Parallel()
	for _, isPushFirst := range []bool{false, true} {
		network, p := startTwoPortalPhone(t, 100*time.Millisecond)
		network.Run(3 * time.Minute)
		p.RebindNAT()
		p.RunOnCore(func(core *phone.Phone, now clock.Time) {
			if isPushFirst {
				core.HandlePush(now)
			}
			core.LeaveNetwork()
			require.NoError(t, core.ChangeNetwork(now, p.Region))
			if !isPushFirst {
				core.HandlePush(now)
			}
		})
		network.Run(traceLifetime)
		requireOnlyUsedAttachments(t, network, p)
	}
}

func TestPushAtTheEndOfAGapLeavesOnlyThePhonesOwnAttachments(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 100*time.Millisecond)
	network.Run(3 * time.Minute)
	gap := network.Isolate(p)
	network.WaitUntil(func() bool { return len(p.GetPortals()) < 2 })
	gap.Heal()
	p.RunOnCore(func(core *phone.Phone, now clock.Time) { core.HandlePush(now) })
	network.Run(traceLifetime)
	requireOnlyUsedAttachments(t, network, p)
}

func TestRoamWithoutAPushListsNoNeighbors(t *testing.T) {
	t.Parallel()
	network, p := startTwoPortalPhone(t, 100*time.Millisecond)
	network.Run(3 * time.Minute)
	p.RebindNAT()
	p.RunOnCore(func(core *phone.Phone, now clock.Time) { require.NoError(t, core.ChangeNetwork(now, p.Region)) })
	network.Run(traceLifetime)
	count, _ := p.GetPortals()[0].CountAttachments(p)
	require.Equal(t, 2, count)
}
