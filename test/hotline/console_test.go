package hotline

import (
	"fmt"
	"testing"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestConsoleRequestsAndAcceptsACallback(t *testing.T) {
	f := startFixture(t, cluster.Options{})
	startConsole := func(profile *client.Profile) *localphonetest.Process {
		return localphonetest.StartProcess(t, clustertest.BuildBinary(t), "phone", "--profile", profile.GetDirectory())
	}
	operatorProfile := localphonetest.NewProfile(t, f.network, "Olga")
	f.listOperators(operatorProfile)
	f.serve()
	operator, caller := startConsole(operatorProfile), startConsole(localphonetest.NewProfile(t, f.network, "Carl"))

	caller.WriteLine(fmt.Sprintf(`{"command":"call","peer":"%s","withhold":true}`, f.address))
	caller.WaitForLine(`"ended".*"hotline_closed"`)
	caller.WriteLine(`{"command":"callback"}`)
	caller.WaitForLine(`"error".*gives the hotline your address`)
	caller.WriteLine(fmt.Sprintf(`{"command":"callback","peer":"%s"}`, f.address))
	caller.WaitForLine(`"ok","command":"callback"`)

	operator.WriteLine(fmt.Sprintf(`{"command":"sign-in","peer":"%s"}`, f.address))
	caller.WaitForLine(`"incoming".*"display_name":"Relief line".*"callback":true`)
	caller.WriteLine(`{"command":"answer","description":"offer"}`)
	operator.WaitForLine(fmt.Sprintf(`"incoming".*"display_name":"Carl".*"hotline":"%s".*"description":"offer"`, f.address))
	operator.WriteLine(`{"command":"answer","description":"answer"}`)
	caller.WaitForLine(`"connected","call":3,.*"outgoing".*"description":"answer"`)
	operator.WriteLine(`{"command":"sign-out"}`)
	operator.WaitForLine(`"operator","state":"signed_out".*"confirmed":true`)
}
