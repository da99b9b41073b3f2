package sipgateway_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// startPausedCall returns the INVITE of a caller whose process is stopped.
func startPausedCall(t *testing.T) (*softphone, *sip.Request, *localphonetest.Process) {
	t.Helper()
	network := clustertest.Start(t, cluster.Options{})
	s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
	s.register()
	caller := localphonetest.StartProcess(t, clustertest.BuildBinary(t), "phone", "--profile", localphonetest.NewProfile(t, network, "Caller").GetDirectory())
	caller.WaitForLine("(?i)online")
	caller.WriteLine(`{"command":"call","peer":"` + s.address.String() + `"}`)
	invite := s.expectInvite()
	caller.SendSignal(syscall.SIGSTOP)
	t.Cleanup(func() { caller.SendSignal(syscall.SIGCONT) })
	return s, invite, caller
}

func TestSoftphoneGetsNoSecondInviteAfterItsCallersSilence(t *testing.T) {
	t.Parallel()
	s, invite, caller := startPausedCall(t)
	s.respond(invite, 100, "") // The softphone rings, and every 180 is lost.
	s.respond(s.expectRequest(sip.CANCEL), 200, "")
	s.respond(invite, 487, "")
	s.receivesReports = true
	caller.SendSignal(syscall.SIGCONT)
	hasReport := false
	require.False(t, s.receivesRequest(2*timing.MaxRefreshInterval, func(request *sip.Request) bool {
		hasReport = hasReport || request.Method == sip.MESSAGE
		return request.IsInvite() && request.Via().Value() != invite.Via().Value()
	}), "the softphone has a second INVITE")
	require.True(t, hasReport || s.receivesRequest(localphonetest.Timeout, func(request *sip.Request) bool {
		return request.Method == sip.MESSAGE
	}), "the call is not reported as missed")
}

// A proxy whose 100 is lost holds the INVITE, and could deliver it at any time.
func TestInviteWithoutAResponseIsCancelledWhenItsCallerIsSilent(t *testing.T) {
	t.Parallel()
	s, _, _ := startPausedCall(t)
	require.True(t, s.receivesRequest(timing.DeferredRingTimeout+4*time.Second, func(request *sip.Request) bool {
		s.seen[request.String()] = true // register skips its retransmissions.
		return request.IsCancel()
	}), "the INVITE is not cancelled")
	s.register()
	require.False(t, s.receivesRequest(2*time.Second, (*sip.Request).IsInvite), "the softphone has an INVITE of a silent caller")
}
