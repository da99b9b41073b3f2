package sipgateway_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// startHotline returns the address of a hotline with one operator.
func startHotline(t *testing.T, network *cluster.Cluster, operator client.Address, ringTimeout string) client.Address {
	t.Helper()
	profile, operatorsPath := localphonetest.NewProfile(t, network, "Helpline"), filepath.Join(t.TempDir(), "operators.txt")
	require.NoError(t, os.WriteFile(operatorsPath, []byte(operator.String()), 0o600))
	localphonetest.StartProcess(t, clustertest.BuildBinary(t), "hotline", "serve", "--profile", profile.GetDirectory(), "--operators", operatorsPath,
		"--ring-timeout", ringTimeout, "--metrics", netip.AddrPortFrom(localphone.DrawLoopbackAddress(), 7420).String()).WaitForLine("Hotline ready")
	return profile.GetAddress()
}

// runWithPhone calls action with a phone on profile, as a user does in mist phone while the gateway is stopped.
func runWithPhone(t *testing.T, profile *client.Profile, action func(*client.Phone) error) {
	t.Helper()
	phone := localphonetest.StartPhone(t, profile, client.Options{})
	require.NoError(t, phone.Login(localphonetest.NewContext(t)))
	require.NoError(t, action(phone))
	require.NoError(t, phone.Close())
}

// startOperatorSoftphone returns the softphone of an available operator, for whose hotline a caller waits.
func startOperatorSoftphone(t *testing.T) *softphone {
	t.Helper()
	network := clustertest.Start(t, cluster.Options{})
	s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
	s.register()
	s.receivesReports = true
	_ = s.stop()
	hotline := startHotline(t, network, s.address, "3s")
	runWithPhone(t, s.profile, func(phone *client.Phone) error {
		return phone.SetOperatorState(localphonetest.NewContext(t), hotline, client.OperatorAvailable)
	})
	s.startGateway(password)
	// The hotline is closed until the gateway has logged in.
	caller := localphonetest.LogIn(t, network, "Caller", client.Options{DirectMedia: true})
	require.Eventually(t, func() bool {
		call, err := caller.Dial(t.Context(), hotline, []byte("offer"), client.DialOptions{})
		if err != nil {
			return false
		}
		_, changed := call.GetQueueStatus()
		select {
		case <-changed:
		case <-call.Decided():
		}
		return call.GetResult().Outcome == ""
	}, localphonetest.Timeout, pollInterval)
	return s
}

func TestOperatorGetsNoReportOfTheHotlinesCalls(t *testing.T) {
	t.Parallel()
	s := startOperatorSoftphone(t)
	for range 3 {
		s.respond(s.expectInvite(), 486, "") // It fails at a MESSAGE.
	}
}

func TestOperatorIsToldOfAPause(t *testing.T) {
	t.Parallel()
	s := startOperatorSoftphone(t)
	for {
		switch request := s.receiveNew().(*sip.Request); request.Method {
		case sip.INVITE:
			s.respond(request, 180, "")
		case sip.MESSAGE:
			require.Contains(t, string(request.Body()), "paused")
			s.log.waitForText(t, "paused")
			return
		default:
			s.respond(request, 200, "")
		}
	}
}

func TestOperatorWhoseSoftphoneIsDownIsSkippedUntilItReturns(t *testing.T) {
	t.Parallel()
	s := startOperatorSoftphone(t)
	callIDs := map[string]bool{}
	isNewInvite := func(request *sip.Request) bool {
		require.NotEqual(t, sip.MESSAGE, request.Method, "%s", request.Body())
		isNew := request.IsInvite() && !callIDs[request.CallID().Value()]
		callIDs[request.CallID().Value()] = true
		return isNew
	}
	require.True(t, s.receivesRequest(localphonetest.Timeout, isNewInvite))
	for _, skipDuration := range []time.Duration{timing.OperatorRetryDelay, 2 * timing.OperatorRetryDelay} {
		startTime := time.Now()
		require.True(t, s.receivesRequest(localphonetest.Timeout, isNewInvite))
		require.Greater(t, time.Since(startTime), skipDuration)
	}
	require.False(t, s.receivesRequest(timing.OperatorRetryDelay, isNewInvite))
	// After three misses only a report brings another call.
	require.True(t, s.receivesRequest(localphonetest.Timeout, func(request *sip.Request) bool {
		if request.Method == sip.OPTIONS {
			s.respond(request, 200, "")
		}
		return isNewInvite(request)
	}))
}

func TestCallbackReachesTheOperator(t *testing.T) {
	t.Parallel()
	path := localphonetest.RequireProgram(t, "baresip", "baresip-core")
	network := clustertest.Start(t, cluster.Options{})
	var secrets localphonetest.Secrets
	memberGateway, operatorGateway := startGatewayProcess(t, network, &secrets), startGatewayProcess(t, network, &secrets)
	member, operator := startBaresip(t, path, "udp", memberGateway, 440), startBaresip(t, path, "udp", operatorGateway, 1000)
	memberGateway.Stop()
	operatorGateway.Stop()
	hotline := startHotline(t, network, operatorGateway.profile.GetAddress(), "1m")
	runWithPhone(t, operatorGateway.profile, func(phone *client.Phone) error {
		return phone.SetOperatorState(localphonetest.NewContext(t), hotline, client.OperatorAvailable)
	})
	runWithPhone(t, memberGateway.profile, func(phone *client.Phone) error { return phone.RequestCallback(localphonetest.NewContext(t), hotline) })
	memberGateway.startProcess(t)
	operatorGateway.startProcess(t)

	member.WaitForLine(`Incoming call from: .*` + hotline.String())
	member.WriteLine("/accept")
	operator.WaitForLine(`Incoming call from: .*` + memberGateway.profile.GetAddress().String())
	operator.WriteLine("/accept")
	requireTones(t, member, operator)
	member.WriteLine("/hangup")
	operator.WaitForLine("session closed")
}

const keyedOffer = "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\nm=audio 4000 RTP/SAVP 0\r\n" +
	"a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:member\r\n"

// answerKeyedCallback returns a softphone that has answered a callback with keyedOffer, and the call that rings at the operator.
func answerKeyedCallback(t *testing.T) (*softphone, *client.Call) {
	t.Helper()
	network := clustertest.Start(t, cluster.Options{})
	s := startSoftphone(t, network, "udp", localphone.DrawLoopbackAddress(), true)
	s.register()
	_ = s.stop()
	operator := localphonetest.LogIn(t, network, "Operator", client.Options{DirectMedia: true})
	hotline := startHotline(t, network, operator.GetAddress(), "1m")
	runWithPhone(t, s.profile, func(phone *client.Phone) error { return phone.RequestCallback(localphonetest.NewContext(t), hotline) })
	s.startGateway(password)
	require.NoError(t, operator.SetOperatorState(localphonetest.NewContext(t), hotline, client.OperatorAvailable))
	s.respond(s.expectInvite(), 200, keyedOffer, sip.NewHeader("Contact", "<sip:user@"+s.socket.LocalAddr().String()+">"))
	return s, localphonetest.Receive(t, operator.Incoming())
}

func TestCallbackGivesTheSoftphoneOnlyTheOperatorsKey(t *testing.T) {
	t.Parallel()
	for name, isOperatorLate := range map[string]bool{"in the ACK": false, "after a hold": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, call := answerKeyedCallback(t)
			method := sip.ACK
			if isOperatorLate {
				require.True(t, s.receivesRequest(sip.Timer_B, func(request *sip.Request) bool {
					require.NotContains(t, string(request.Body()), "a=crypto")
					return request.IsAck()
				}))
				method = sip.INVITE
			}
			require.NoError(t, call.Answer(localphonetest.NewContext(t), []byte(strings.ReplaceAll(keyedOffer, "member", "operator"))))
			require.Contains(t, string(s.expectRequest(method).Body()), "inline:operator")
		})
	}
}
