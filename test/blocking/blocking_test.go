package blocking

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const (
	incomingEvent  = `"event":"incoming"`
	unlistedStatus = `"state":"online".*"unlisted":true`
)

func TestNewMemberEnrollsCallsSleepsAndIsWokenWithOnlyALink(t *testing.T) {
	clustertest.SkipIfShort(t)
	if isInside, _ := enterNamespace(t); !isInside {
		return
	}
	n := startNetwork(t, 0)
	n.blockListedAddresses()
	bob := n.startCaller()
	alice := n.startPhone(true, t.TempDir(), "--invitation", n.createInvitation("Alice", "a"))
	alice.WaitForLine(unlistedStatus)
	alice.dial(bob)
	bob.WaitForLine(incomingEvent + `.*"display_name":"Alice"`)
	bob.completeCall(alice)

	alice.WriteLine(`{"command":"vapid-key"}`)
	subscription := n.pushService.Subscribe(alice.WaitForLine(`"key":"([^"]+)"`)[1])
	for _, isKilled := range []bool{false, true} {
		alice.suspend(subscription)
		if isKilled {
			alice.Kill()
		}
		for len(subscription.Messages) > 0 {
			<-subscription.Messages
		}
		bob.dial(alice)
		localphonetest.Receive(t, subscription.Messages)
		if isKilled {
			alice = n.startPhone(true, alice.profile)
		} else {
			alice.WriteLine(`{"command":"resume"}`)
		}
		alice.WaitForLine(incomingEvent)
		alice.completeCall(bob)
		require.Equal(t, 1, strings.Count(alice.GetOutput(), incomingEvent))
	}

	t.Log("replacing a portal changes only its set's link, and the old link keeps working")
	oldLink, otherLink := n.getLink("a"), n.getLink("b")
	n.spec.Routers = slices.DeleteFunc(n.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Name == "www1" })
	changes := n.publishPortals(n.preparePortal("a"))
	require.Contains(t, changes, "unlisted set a has a new link")
	require.NotContains(t, changes, "directory again")
	require.NotEqual(t, oldLink, n.getLink("a"))
	require.Equal(t, otherLink, n.getLink("b"))
	bob.dial(alice)
	alice.WaitForLine(incomingEvent)
	alice.completeCall(bob)
}

func TestOnlinePhoneRingsAfterABlockAndAfterASecondOne(t *testing.T) {
	clustertest.SkipIfShort(t)
	if isInside, _ := enterNamespace(t); !isInside {
		return
	}
	n := startNetwork(t, 0)
	bob, alice := n.startCaller(), n.startPhone(true, n.createMember("Alice"))
	alice.WaitForLine(`"state":"online".*"transport":"udp4"`)
	alice.WriteLine(fmt.Sprintf(`{"command":"add-portals","link":%q}`, "Your portals:\n> "+n.getLink("a")))
	alice.WaitForLine(`"event":"ok","command":"add-portals"`)

	n.blockListedAddresses()
	bob.dial(alice)
	alice.WaitForLine(incomingEvent)
	alice.completeCall(bob)
	alice.WriteLine(`{"command":"status"}`)
	alice.WaitForLine(unlistedStatus)
	require.Positive(t, n.countDroppedPackets())

	n.blockSet("a")
	alice.WaitForLine(`"reason":"unreachable"`)
	bob.dial(alice)
	n.runCommand(n.binary, "phone", "--profile", alice.profile, "add-portals", n.getLink("b"))
	alice.WaitForLine(incomingEvent)
	alice.completeCall(bob)
	require.Equal(t, 2, strings.Count(alice.GetOutput(), incomingEvent))
}

// BenchmarkBlock reports the longest times of 12 phones, whose timers have different phases: from a block to the ring, from a new link after
// a second block to the ring, and from the start of a killed phone to its ring.
func BenchmarkBlock(b *testing.B) {
	for _, link := range []struct {
		transport string
		roundTrip time.Duration
	}{{"udp4", 0}, {"udp4", 300 * time.Millisecond}, {"websocket", 300 * time.Millisecond}} {
		b.Run(fmt.Sprint(link.transport, "_", link.roundTrip), func(b *testing.B) {
			isInside, output := enterNamespace(b)
			if isInside {
				measureBlock(b, link.transport, link.roundTrip)
			}
			for _, match := range regexp.MustCompile(`([0-9.]+) (s/\S+)`).FindAllStringSubmatch(output, -1) {
				seconds, _ := strconv.ParseFloat(match[1], 64)
				b.ReportMetric(seconds, match[2])
			}
		})
	}
}

// measureBlock starts with phones that use transport to the listed portals.
func measureBlock(b *testing.B, transport string, roundTrip time.Duration) {
	const phoneCount = 12
	n := startNetwork(b, roundTrip)
	if transport == "websocket" {
		n.blockUDP()
	}
	var callers, callees []*phone
	for range phoneCount {
		profile := n.createMember("Callee")
		n.runCommand(n.binary, "phone", "--profile", profile, "add-portals", n.getLink("a"))
		callers, callees = append(callers, n.startCaller()), append(callees, n.startPhone(true, profile))
		time.Sleep(timing.BlockCheckInterval / phoneCount)
	}
	for _, callee := range callees {
		require.NotContains(b, callee.WaitForLine(`"state":"online".*"transport":"` + transport + `"`)[0], "unlisted")
	}
	time.Sleep(timing.MaxKeepaliveInterval) // The phones are idle, and have begun to lengthen their keepalive interval.
	measureRings := func(unit string, change func(index int)) {
		startTime, delays := time.Now(), make([]time.Duration, phoneCount)
		var calls sync.WaitGroup
		for index := range phoneCount {
			calls.Go(func() {
				callers[index].dial(callees[index])
				change(index)
				callees[index].WaitForLine(incomingEvent)
				delays[index] = time.Since(startTime)
				callees[index].completeCall(callers[index])
			})
		}
		calls.Wait()
		b.ReportMetric(slices.Max(delays).Seconds(), unit)
	}
	n.blockListedAddresses()
	measureRings("s/block", func(int) {})

	n.blockSet("a")
	for _, callee := range callees {
		callee.WaitForLine(`"reason":"unreachable"`)
	}
	command := fmt.Sprintf(`{"command":"add-portals","link":%q}`, n.getLink("b"))
	measureRings("s/new-link", func(index int) { callees[index].WriteLine(command) })

	for _, callee := range callees {
		callee.WriteLine(`{"command":"vapid-key"}`)
		subscription := n.pushService.Subscribe(callee.WaitForLine(`"key":"([^"]+)"`)[1])
		callee.suspend(subscription)
		callee.Kill()
	}
	measureRings("s/wake", func(index int) { callees[index] = n.startPhone(true, callees[index].profile) })
}
