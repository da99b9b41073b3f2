package sipgateway_test

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const maxSoftphoneCount = 16

// answerRequests responds to every request with 200 until the UDP socket closes.
func answerRequests(socket net.Conn) {
	_ = socket.SetReadDeadline(time.Time{})
	for buffer := make([]byte, 1<<16); ; {
		size, err := socket.Read(buffer)
		if err != nil {
			return
		}
		message, _ := sip.ParseMessage(buffer[:size])
		if request, isRequest := message.(*sip.Request); isRequest && !request.IsAck() {
			if !request.To().Params.Has("tag") {
				request.To().Params.Add("tag", "answer")
			}
			_, _ = socket.Write([]byte(sip.NewResponseFromRequest(request, sip.StatusOK, "OK", nil).String()))
		}
	}
}

// Each call leaves an INVITE and a BYE transaction for every softphone.
func TestEveryCallerOfABurstIsAnswered(t *testing.T) {
	clustertest.SkipIfShort(t)
	const callerCount, callsPerCaller = 50, 4
	network := clustertest.Start(t, cluster.Options{})
	s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
	_ = s.stop()
	s.maxCalls = callerCount * callsPerCaller
	s.startGateway(password)
	for range maxSoftphoneCount {
		softphone := s.addSoftphone("udp")
		softphone.register()
		go answerRequests(softphone.socket)
	}
	var callers []localphonetest.Member
	for index := range callerCount {
		callers = append(callers, localphonetest.LogIn(t, network, fmt.Sprint("Caller ", index), client.Options{DirectMedia: true}))
	}
	var group sync.WaitGroup
	for _, caller := range callers {
		group.Go(func() {
			ctx := localphonetest.NewContext(t)
			for remainingCount := callsPerCaller; remainingCount > 0; {
				call, err := caller.Dial(t.Context(), s.address, []byte("offer"), client.DialOptions{Timeout: 20 * time.Second})
				if err != nil {
					t.Error(err)
					return
				}
				<-call.Decided()
				// On a busy machine, retransmissions exceed the lighthouse's quota for one callee. No gateway gives this reason.
				if call.GetResult().Reason == client.ReasonOverload && ctx.Err() == nil {
					<-time.After(time.Second)
					continue
				}
				remainingCount--
				assert.Equal(t, client.OutcomeConnected, call.GetResult().Outcome, call.GetResult().Reason)
				assert.NoError(t, call.HangUp(t.Context()))
			}
		})
	}
	group.Wait()
}

func TestRegistrationEvictsNoRunningSoftphone(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	s, peer := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true), localphonetest.LogIn(t, network, "Peer", client.Options{DirectMedia: true})
	s.register()
	exited := s.addSoftphone("udp")
	exited.register()
	stalled := s.addSoftphone("udp")
	stalled.register()
	for range maxSoftphoneCount - 3 {
		softphone := s.addSoftphone("udp")
		softphone.register()
		go answerRequests(softphone.socket)
	}
	s.register(fmt.Sprintf("Contact: <sip:restarted@%s>", s.socket.LocalAddr())) // It replaces its own binding.
	go answerRequests(s.socket)
	successor, surplus := s.addSoftphone("udp"), s.addSoftphone("udp")
	require.NoError(t, exited.socket.Close())
	tryRegistration := func(softphone *softphone) *sip.Response {
		softphone.sendWithPassword(softphone.newRequest(sip.REGISTER, "me", ""), password)
		return softphone.receiveNew().(*sip.Response)
	}
	// Between its fork and its exec, a child process of another test holds the closed socket.
	require.Eventually(t, func() bool { return tryRegistration(successor).IsSuccess() }, 5*time.Second, pollInterval)
	go answerRequests(successor.socket)

	refusal := tryRegistration(surplus)
	require.Equal(t, sip.StatusServiceUnavailable, refusal.StatusCode)
	require.Contains(t, refusal.GetHeader("Warning").Value(), "16 softphones")
	if testing.Short() {
		return
	}
	var response *sip.Response
	require.Eventually(t, func() bool {
		response = tryRegistration(surplus)
		return response.IsSuccess()
	}, time.Minute, 3*time.Second, "the softphone that does not respond loses its binding")
	require.NotContains(t, response.String(), stalled.socket.LocalAddr().String()+">")
	require.Len(t, response.GetHeaders("Contact"), maxSoftphoneCount)
	dial(t, peer, s, client.DialOptions{})
	surplus.expectRequest(sip.INVITE)
}
