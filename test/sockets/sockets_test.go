// Package sockets reads what a portal's kernel and its metrics show after calls, as whoever seizes them would.
package sockets

import (
	"crypto/rand"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sourceaddress"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/router/phonenet"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// maxKeepaliveBytes exceeds a keepalive and the key update after it.
const maxKeepaliveBytes = 2000

// The window of a socket is that of the phone's latest segment, which is fixed, or that which a renewal has restored.
var expectedWindows = []int{math.MaxUint16, 24 << 10}

var ackedBytesPattern, windowPattern = regexp.MustCompile(`bytes_acked:(\d+)`), regexp.MustCompile(`snd_wnd:(\d+)`)

type member struct {
	localphonetest.Member
	address netip.Addr
}

// readSockets returns what ss prints for the portals' ends of the member's connections, and their largest byte count.
func (m member) readSockets(t require.TestingT) (record string, ackedBytes int) {
	output, err := exec.Command("ss", "-HtinmO", "state", "established", "dst", m.address.String()).Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	for _, match := range ackedBytesPattern.FindAllSubmatch(output, -1) {
		count, _ := strconv.Atoi(string(match[1]))
		ackedBytes = max(ackedBytes, count)
	}
	return string(output), ackedBytes
}

func (m member) readWindows(t *testing.T) (windows []int) {
	record, _ := m.readSockets(t)
	for _, match := range windowPattern.FindAllStringSubmatch(record, -1) {
		window, _ := strconv.Atoi(match[1])
		windows = append(windows, window)
	}
	require.NotEmpty(t, windows, record)
	return windows
}

func requireSocketRenewal(t *testing.T) {
	localphonetest.RequireProgram(t, "ss", "iproute2")
	err := phonenet.CheckSocketRenewal()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	require.NoError(t, err)
}

// startMembers starts a network, and logs memberCount phones in over WebSocket.
func startMembers(t *testing.T, memberCount int) (*cluster.Cluster, []member) {
	network, members := clustertest.Start(t, cluster.Options{}), make([]member, memberCount)
	for index := range members {
		options, address := client.Options{}, localphone.DrawLoopbackAddress()
		sourceaddress.BindSockets(&options, func() netip.Addr { return address })
		options.ListenPacket = func() (net.PacketConn, error) { return nil, os.ErrPermission }
		profile := localphonetest.NewProfile(t, network, "Member")
		members[index] = member{localphonetest.Member{Phone: localphonetest.StartPhone(t, profile, options), Profile: profile}, address}
		require.NoError(t, members[index].Login(localphonetest.NewContext(t)))
	}
	return network, members
}

// placeRejectedCall sends callee an offer of the largest size.
func (m member) placeRejectedCall(t *testing.T, callee member) {
	offer := make([]byte, phone.MaxDescriptionSize)
	_, _ = rand.Read(offer) // Zeros would be compressed.
	call, err := m.Dial(localphonetest.NewContext(t), callee.GetAddress(), offer, client.DialOptions{})
	require.NoError(t, err)
	select {
	case incoming := <-callee.Incoming():
		require.NoError(t, incoming.Reject())
	case <-call.Done():
		require.FailNow(t, "the callee did not ring")
	}
	<-call.Done()
}

func TestKernelForgetsCallsAndPhonesKeepRinging(t *testing.T) {
	requireSocketRenewal(t)
	_, members := startMembers(t, 13)
	caller, callees := members[0], members[1:5]
	// The second round of calls uses renewed sockets.
	for range 2 {
		largestCount := 0
		for _, callee := range callees {
			caller.placeRejectedCall(t, callee)
			_, ackedBytes := callee.readSockets(t)
			require.Subset(t, expectedWindows, callee.readWindows(t), "a call must not change the phone's window")
			largestCount = max(largestCount, ackedBytes)
		}
		// An offer may be split between two portals, or by a renewal.
		require.Greater(t, largestCount, 2*maxKeepaliveBytes, "ss must show a call that has just ended")
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			for _, m := range members {
				record, ackedBytes := m.readSockets(t)
				require.Less(t, ackedBytes, maxKeepaliveBytes, record)
			}
		}, audit.FrameRetention, 250*time.Millisecond)
	}
}
