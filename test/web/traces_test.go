package web

import (
	"crypto/rand"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/phonenet"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// maxKeepaliveBytes exceeds what an idle phone receives in the life of one of the portal's sockets.
const maxKeepaliveBytes = 1000

// idleWindows are the largest unscaled window, and the one that a renewed socket assumes until the phone's next segment.
var idleWindows = []int{1<<16 - 1, 24 << 10}

// readPortalSockets returns each value of a field of ss, in the portals' sockets of the only browser.
func (n *network) readPortalSockets(t require.TestingT, field string) (values []int) {
	for _, portal := range n.ListRouters(topology.Portal) {
		output, err := exec.Command("ss", "-HtinO", "state", "established", "src", portal.Address.Addr().String()+":17401").Output()
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(` `+field+`:(\d+)`).FindAllSubmatch(output, -1) {
			value, err := strconv.Atoi(string(match[1]))
			require.NoError(t, err)
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// TestPortalForgetsCallsToChromium covers Chromium on Linux. A page cannot set its window, so other systems may differ.
func TestPortalForgetsCallsToChromium(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	localphonetest.RequireProgram(t, "ss", "iproute2")
	if err := phonenet.CheckSocketRenewal(); err != nil {
		localphonetest.SkipUnlessCI(t, "%v", err)
	}
	n, name := startNetwork(t, networkOptions{}), rand.Text()
	bob, caller := n.join(n.startBrowser(bobFrequency), name), localphonetest.LogIn(t, n.Cluster, "Alice", client.Options{})
	bob.click("#traceableShort")
	bob.waitForText("within 5 minutes")
	bob.checkScreen("traceable")
	bob.goBack()
	address, err := client.ParseAddress(bob.readAddress())
	require.NoError(t, err)

	var offer strings.Builder
	for offer.WriteString(browserOffer); offer.Len() < client.MaxDescriptionSize-1000; {
		offer.WriteString("a=x-padding:" + rand.Text() + "\r\n")
	}
	largestCount := 0
	for range 4 {
		call, err := caller.Dial(t.Context(), address, []byte(offer.String()), client.DialOptions{})
		require.NoError(t, err)
		bob.waitFor("#decline")
		largestCount = slices.Max(append(n.readPortalSockets(t, "bytes_acked"), largestCount))
		bob.click("#decline")
		localphonetest.Receive(t, call.Done())
	}
	require.Greater(t, largestCount, 2*maxKeepaliveBytes, "ss must show a call in progress")

	time.Sleep(audit.FrameRetention)
	require.NotEmpty(t, n.readPortalSockets(t, "snd_wnd"))
	assert.Never(t, func() bool {
		windows, counts := n.readPortalSockets(t, "snd_wnd"), n.readPortalSockets(t, "bytes_acked")
		return !assert.Subset(t, idleWindows, windows) || !assert.Less(t, slices.Max(append(counts, 0)), maxKeepaliveBytes)
	}, 3*audit.FrameRetention, 500*time.Millisecond)

	id, err := identity.ParseID(address.String())
	require.NoError(t, err)
	secrets := localphonetest.Secrets{Secrets: audit.Secrets{Identities: []identity.ID{id}, DisplayNames: []string{name}, Descriptions: []string{offer.String()}}}
	secrets.RequireCleanAudit(t, n.Cluster)
}
