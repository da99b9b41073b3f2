package sipgateway_test

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestMissedCallsReachTheSoftphone(t *testing.T) {
	t.Parallel()
	runChecks(t, clustertest.Start(t, cluster.Options{}), map[string]func(*testing.T, *softphone, localphonetest.Member){
		"stopped gateway":            checkReportAfterStop,
		"no softphone":               checkReportWithoutSoftphone,
		"softphone that cannot ring": checkReportOfUnrungCall,
		"call that has rung":         checkNoReportOfRungCall,
		"busy gateway":               checkReportOfBusyCall,
	})
}

func (s *softphone) expectReport(caller localphonetest.Member) *sip.Request {
	s.t.Helper()
	s.receivesReports = true
	for {
		if message := s.receiveNew(); message.CSeq().MethodName == sip.MESSAGE {
			require.Equal(s.t, caller.GetAddress().String(), message.From().Address.User)
			require.Equal(s.t, "text/plain;charset=UTF-8", message.(*sip.Request).ContentType().Value())
			return message.(*sip.Request)
		}
	}
}

// acceptLastReport responds to report, and requires that the next process of the gateway does not repeat it.
func (s *softphone) acceptLastReport(report *sip.Request, caller localphonetest.Member) {
	s.t.Helper()
	s.respond(report, 202, "")
	s.log.waitForText(s.t, "reported a missed call")
	s.requireNoReportAfterRestart(caller)
}

func (s *softphone) requireNoReportAfterRestart(caller localphonetest.Member) {
	s.t.Helper()
	_ = s.stop()
	// Reports arrive in order, so one that was not acknowledged would precede this one.
	requireSwitchedOff(s.t, dial(s.t, caller, s, client.DialOptions{Timeout: shortAttempt.Timeout, WithholdCallerID: true}))
	s.startGateway(password)
	require.Contains(s.t, string(s.expectRequest(sip.MESSAGE).Body()), "Missed call from Anonymous at ")
}

func checkReportAfterStop(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	_ = s.stop()
	dialTime := time.Now()
	requireSwitchedOff(t, dial(t, peer, s, shortAttempt))
	s.startGateway(password)
	report := s.expectReport(peer)
	require.Contains(t, string(report.Body()), "Missed call from (not a contact) Peer at ")
	reportTime, err := time.Parse(time.RFC1123, report.GetHeader("Date").Value())
	require.NoError(t, err)
	require.WithinDuration(t, dialTime, reportTime, 2*time.Minute)

	t.Log("a refused report is repeated after a registration, and by the next process")
	s.respond(report, 405, "")
	s.log.waitForText(t, "did not accept")
	s.register()
	s.expectReport(peer)
	_ = s.stop()
	s.startGateway(password)
	s.acceptLastReport(s.expectReport(peer), peer)
}

func checkReportWithoutSoftphone(t *testing.T, s *softphone, peer localphonetest.Member) {
	requireSwitchedOff(t, dial(t, peer, s, shortAttempt))
	s.receivesReports = true
	s.register()
	s.acceptLastReport(s.expectReport(peer), peer)
}

func checkReportOfUnrungCall(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	call := dial(t, peer, s, shortAttempt)
	s.respond(s.expectInvite(), 480, "")
	require.Contains(t, string(s.expectReport(peer).Body()), "Missed call from")
	requireSwitchedOff(t, call)
	_ = s.stop()
	s.startGateway(password)
	report := s.expectReport(peer)
	require.Contains(t, string(report.Body()), "Possibly missed call from")
	s.acceptLastReport(report, peer)
}

func checkReportOfBusyCall(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.register()
	first := dial(t, peer, s, client.DialOptions{})
	s.respond(s.expectInvite(), 200, "answer")
	require.Equal(t, client.OutcomeConnected, waitForResult(t, first).Outcome)
	s.expectRequest(sip.ACK)
	s.receivesReports = true
	require.Equal(t, client.OutcomeBusy, waitForResult(t, dial(t, peer, s, client.DialOptions{WithholdCallerID: true})).Outcome)
	report := s.expectRequest(sip.MESSAGE)
	require.Contains(t, string(report.Body()), "Missed call from Anonymous")
	require.NotContains(t, report.String(), peer.GetAddress().String())
}

func checkNoReportOfRungCall(t *testing.T, s *softphone, peer localphonetest.Member) {
	s.receivesReports = true
	s.register()
	call := dial(t, peer, s, client.DialOptions{})
	invite := s.expectInvite()
	s.respond(invite, 180, "")
	localphonetest.Receive(t, call.Ringing())
	require.NoError(t, call.Cancel())
	s.respond(s.expectRequest(sip.CANCEL), 200, "")
	s.respond(invite, 487, "")
	s.expectRequest(sip.ACK)
	s.requireNoReportAfterRestart(peer)
}
