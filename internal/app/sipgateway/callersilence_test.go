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

func TestWithdrawnInviteIsRepeatedWhenItsCallerReturns(t *testing.T) {
	t.Parallel()
	s, invite, caller := startPausedCall(t)
	s.respond(invite, 100, "")
	s.respond(s.expectRequest(sip.CANCEL), 200, "")
	s.respond(invite, 487, "")
	require.False(t, s.receivesRequest(time.Second, (*sip.Request).IsInvite), "the softphone has an INVITE of a silent caller")
	caller.SendSignal(syscall.SIGCONT)
	s.respond(s.expectInvite(), 180, "")
	caller.WaitForLine("(?i)ringing")
}

func TestInviteIsRetransmittedOnlyWhileItsCallerTransmits(t *testing.T) {
	t.Parallel()
	s, invite, caller := startPausedCall(t)
	require.False(t, s.receivesRequest(timing.DeferredRingTimeout+time.Second, (*sip.Request).IsCancel))
	s.register() // It causes a retransmission unless the caller is silent.
	require.False(t, s.receivesRequest(2*time.Second, func(request *sip.Request) bool {
		return request.IsInvite() || request.IsCancel()
	}), "the INVITE of a silent caller is retransmitted or cancelled")
	caller.SendSignal(syscall.SIGCONT)
	require.True(t, s.receivesRequest(localphonetest.Timeout, func(request *sip.Request) bool {
		return request.IsInvite() && request.Via().Value() == invite.Via().Value()
	}))
	s.respond(invite, 180, "")
	caller.WaitForLine("(?i)ringing")
}
