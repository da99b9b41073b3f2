package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestCallIsUnavailableIfOnlyASearchHasShownTheCut(t *testing.T) {
	t.Parallel()
	network, link := localphonetest.StartHomeNetwork(t), new(accessNetwork)
	options := link.getOptions()
	options.Region, options.DialContext = network.Home.Name, refuseTCP
	visitor := localphonetest.LogIn(t, network.Cluster, "Dora", options)
	witness := localphonetest.LogIn(t, network.Cluster, "Emil", client.Options{Region: network.Home.Name})
	setPacketLoss(link, true)
	healLinks := network.CutHome(t)
	isCutOff := func(status client.Status) bool { return status.Cut == client.CutFromOwnHome }
	waitForStatus(t, witness.Phone, isCutOff)
	time.Sleep(2 * time.Second) // The region's other portal learns of the cut up to a health interval later.
	visitor.ReportNetworkChange()
	setPacketLoss(link, false)
	waitForStatus(t, visitor.Phone, isCutOff)

	call := dial(t, visitor, witness, client.DialOptions{Timeout: 15 * time.Second})
	requireResult(t, call, client.OutcomeBusy, client.ReasonUnavailable)
	require.True(t, call.IsCutOff())

	healLinks()
	require.NoError(t, visitor.WaitOnline(localphonetest.NewContext(t)))
}
