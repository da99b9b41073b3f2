package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestHolderMayRingAfterALossOfDataAndATakeoverThatNeverCommitted(t *testing.T) {
	network := simnet.Start(t, simnet.Config{})
	oracle := newOracle(network)
	network.AddObserver(oracle)
	alice, original := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, original)
	original.PowerOff()
	network.Run(time.Minute)
	network.WipeGroup(original.Identity.Group)
	group := network.GetGroup(topology.Lighthouse, original.Identity.Group)
	network.Run(time.Minute)
	substitute := original.AddDevice()
	substitute.Login()
	h := oracle.getHolder(original.Identity)
	network.WaitUntil(func() bool { return h.takeoverTimes[h.devices[substitute]] > original.Identity.LossTime })
	substitute.PowerOff()
	for _, lighthouse := range group {
		lighthouse.CutPower()
		network.Schedule(20*time.Second, lighthouse.Restart)
	}
	network.Run(time.Minute)
	substitute.Reboot()
	network.WaitUntil(substitute.IsRegistered)
	original.Reboot()
	network.WaitUntil(original.IsRegistered, substitute.IsOffline, alice.IsRegistered)
	call := alice.Call(original)
	network.WaitUntil(call.HasRung)
	require.Equal(t, []*simnet.Phone{original}, call.Rings)
}

func TestResumeAfterALossOfDataReplacesTheHolderOnlyIfItsTakeoverHasCommitted(t *testing.T) {
	const holderVersion, takeoverID, resumeID = 100, 20, 21
	for name, test := range map[string]struct {
		takeoverStatus signaling.Status
		version        uint64
		expectedDevice uint64
	}{
		"conflict":                  {signaling.StatusConflict, holderVersion - 1, 1},
		"commit without a reply":    {0, holderVersion + 1, 2},
		"commit with a low version": {signaling.StatusCommitted, holderVersion - 1, 2},
	} {
		member := &simnet.Identity{}
		original, successor := &simnet.Phone{Identity: member}, &simnet.Phone{Identity: member}
		h := (&Oracle{holders: map[*simnet.Identity]*holder{}}).getHolder(member)
		h.addRequest(time.Second, original, &signaling.Registration{Device: 1, RequestID: 10, Takeover: true})
		h.addAcknowledgment(2*time.Second, original, holderVersion)
		member.LossTime = time.Minute
		h.addRequest(2*time.Minute, successor, &signaling.Registration{Device: 2, RequestID: takeoverID, Takeover: true})
		h.addReply(2*time.Minute, successor, &signaling.RegistrationReply{Status: test.takeoverStatus, RequestID: takeoverID})
		h.addRequest(3*time.Minute, successor, &signaling.Registration{Device: 2, RequestID: resumeID})
		h.addReply(3*time.Minute, successor, &signaling.RegistrationReply{Status: signaling.StatusAcknowledged, RequestID: resumeID})
		h.addAcknowledgment(3*time.Minute, successor, test.version)
		require.Equal(t, test.expectedDevice, h.device, name)
	}
}
