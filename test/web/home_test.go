package web

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestMembersOfAHomeTalkDuringACut(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	homeNetwork := localphonetest.StartHomeNetwork(t)
	n, home := &network{Cluster: homeNetwork.Cluster, tb: t}, homeNetwork.Home.Name
	n.startWebHost(false)
	// All regions are equally near, so the browsers get no connection to the portals abroad, as during a real cut.
	open := func(name string, frequency int) page {
		device := n.startBrowser(frequency, n.startSlowLink(homeNetwork.Home.ID).getBrowserOptions()...)
		device.startScripts = []string{recordConnectionsScript}
		p := device.openPage(n.site.FormatInvitation(homeNetwork.CreateOffer(t, name)))
		p.click("#join")
		return p
	}
	alice, bob, carol := open("Alice", aliceFrequency), open("Bob", bobFrequency), open("Carol", bobFrequency)
	alice.waitFor("#homeRegional")
	alice.waitForText("the servers in " + home)
	alice.waitForText("can find out where you are")
	alice.checkScreen("home-choice")
	alice.click("#homeRegional")
	bob.click("#homeRegional")
	carol.click("#homeGlobal")
	for _, p := range []page{alice, bob, carol} {
		p.waitForStatus("statusOnline")
	}
	require.Equal(t, string(n.site), evaluate[string](alice.target, "location.href"))
	bobAddress, carolAddress := bob.readAddress(), carol.readAddress()
	require.Regexp(t, "^mist1r1_", bobAddress)
	require.NotContains(t, carolAddress, "_")
	alice.addContact(string(n.site)+"#address="+bobAddress+"&name=Bob", "Bob")
	alice.addContact(carolAddress, "Carol")
	carol.addContact(bobAddress, "Bob")
	dial := func(caller page, address string) { caller.click(`[data-address="` + address + `"] .dial`) }

	healLinks := homeNetwork.CutHome(t)
	alice.waitForStatus("statusHomeOnly")
	alice.checkScreen("home-only")
	require.NotContains(t, evaluate[string](alice.target, "document.body.innerText"), "already joined")
	dial(alice, bobAddress)
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	for _, p := range []page{alice, bob} {
		require.Equal(t, []string{homeNetwork.RegionalTURNAddresses[home].Addr().String()}, evaluate[[]string](p.target, `connections[0].getStats().then((report) =>
			[...new Set([...report.values()].filter(({ type }) => type === "local-candidate").map(({ address }) => address))])`))
	}
	bob.click("#hangUp")
	dial(alice, carolAddress)
	alice.waitForText("The network is cut between you and them")
	alice.checkScreen("call-cut-off")
	alice.click("#close")
	carol.waitForStatus("statusCutOff")
	carol.checkScreen("cut-off")
	dial(carol, bobAddress)
	carol.waitForText("The network is cut between you and them")
	carol.click("#close")

	healLinks()
	alice.waitForStatus("statusOnline")
	carol.waitForStatus("statusOnline")
	dial(alice, carolAddress)
	carol.click("#answer")
	requireAudioBothWays(alice, carol)
	carol.click("#hangUp")

	// A block of Bob's key without its home also shows on his regional address.
	id, err := identity.ParseID(bobAddress)
	require.NoError(t, err)
	carol.call("Page.navigate", object{"url": string(n.site) + "#address=" + id.String()})
	carol.click("#block")
	carol.waitFor("#unblock")
	carol.goBack()
	carol.waitUntil(`document.querySelector("[data-address] small")?.textContent === "Blocked"`)
}
