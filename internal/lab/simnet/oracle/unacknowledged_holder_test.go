package oracle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// Device 1 commits, but is first acknowledged when it restores its binding. Device 2 has logged in after the loss of data.
func TestUnacknowledgedDeviceRestoresItsBindingOnlyOverASubstitute(t *testing.T) {
	for name, test := range map[string]struct {
		// laterRequest commits after the login of device 1, and before the loss.
		laterRequest   *signaling.Registration
		isTakeover     bool
		expectedDevice uint64
	}{
		"resume after the loss":                   {nil, false, 1},
		"takeover after the loss":                 {nil, true, 2},
		"takeover before the loss":                {&signaling.Registration{Device: 2, RequestID: 20, Takeover: true}, false, 2},
		"third device's takeover before the loss": {&signaling.Registration{Device: 3, RequestID: 20, Takeover: true}, false, 2},
		"logout before the loss":                  {&signaling.Registration{Device: 1, RequestID: 20, Logout: true}, false, 2},
	} {
		member := &simnet.Identity{}
		phones := map[uint64]*simnet.Phone{1: {Identity: member}, 2: {Identity: member}, 3: {Identity: member}}
		h := (&Oracle{holders: map[*simnet.Identity]*holder{}}).getHolder(member)
		commitRequest := func(now time.Duration, request *signaling.Registration, version uint64) {
			h.addRequest(now, phones[request.Device], request)
			h.addReply(now, phones[request.Device], &signaling.RegistrationReply{Status: signaling.StatusCommitted, RequestID: request.RequestID, Version: version})
		}
		commitRequest(time.Second, &signaling.Registration{Device: 1, RequestID: 10, Takeover: true}, 100)
		if test.laterRequest != nil {
			commitRequest(2*time.Second, test.laterRequest, 200)
		}
		member.LossTime = time.Minute
		commitRequest(2*time.Minute, &signaling.Registration{Device: 2, RequestID: 30, Takeover: test.isTakeover}, 50)
		h.addAcknowledgment(2*time.Minute, phones[2], 50)
		commitRequest(3*time.Minute, &signaling.Registration{Device: 1, RequestID: 40, HeldVersion: 100}, 101)
		h.addAcknowledgment(3*time.Minute, phones[1], 101)
		require.Equal(t, test.expectedDevice, h.device, name)
	}
}

// Device 2 takes over from device 1 just before a loss of data, and is first acknowledged for a Resume after it.
func TestResumeIsASubstituteOnlyIfTheLossErasedAnUnacknowledgedTakeover(t *testing.T) {
	const holderVersion, takeoverVersion = 100, 200
	for name, test := range map[string]struct {
		takeoverStatus signaling.Status
		resumeVersion  uint64
		expectedDevice uint64
	}{
		"lost takeover":       {signaling.StatusCommitted, holderVersion - 1, 1},
		"restored takeover":   {signaling.StatusCommitted, takeoverVersion + 1, 2},
		"lost acknowledgment": {signaling.StatusAcknowledged, holderVersion - 1, 2},
	} {
		member := &simnet.Identity{}
		original, successor := &simnet.Phone{Identity: member}, &simnet.Phone{Identity: member}
		h := (&Oracle{holders: map[*simnet.Identity]*holder{}}).getHolder(member)
		h.addRequest(time.Second, original, &signaling.Registration{Device: 1, RequestID: 10, Takeover: true})
		h.addAcknowledgment(2*time.Second, original, holderVersion)
		h.addRequest(59*time.Second, successor, &signaling.Registration{Device: 2, RequestID: 20, Takeover: true})
		h.addReply(59*time.Second, successor, &signaling.RegistrationReply{Status: test.takeoverStatus, RequestID: 20, Version: takeoverVersion})
		member.LossTime = time.Minute
		h.addRequest(2*time.Minute, successor, &signaling.Registration{Device: 2, RequestID: 30})
		h.addReply(2*time.Minute, successor, &signaling.RegistrationReply{Status: signaling.StatusAcknowledged, RequestID: 30, Version: test.resumeVersion})
		h.addAcknowledgment(2*time.Minute, successor, test.resumeVersion)
		require.Equal(t, test.expectedDevice, h.device, name)
	}
}
