package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// interruptInviteTransfer calls stopPhone after the callee has acknowledged only the first fragment, and waits for the push.
func interruptInviteTransfer(t *testing.T, descriptionSize int, stopPhone func(*simnet.Phone)) (*simnet.Network, *simnet.Phone, *simnet.Call) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	network.Run(10 * time.Second)
	bob.IgnoresPush = true
	fragmentCount := 0
	laterFragments := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite, func(*simnet.Message) bool {
		fragmentCount++
		return fragmentCount > 1
	})
	call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: descriptionSize})
	network.Run(time.Second)
	require.False(t, call.HasRung())
	stopPhone(bob)
	laterFragments.Remove()
	require.True(t, network.RunUntil(func() bool { return bob.PushCount > 0 }, 10*time.Second), "the attempt has caused no push")
	return network, bob, call
}

func TestPhoneStoppedDuringALongInviteGetsAPush(t *testing.T) {
	for _, descriptionSize := range []int{1800, 3000, 8000, phone.MaxDescriptionSize} {
		t.Run(fmt.Sprint("killed ", descriptionSize), func(t *testing.T) {
			network, bob, call := interruptInviteTransfer(t, descriptionSize, (*simnet.Phone).PowerOff)
			bob.Wake()
			requireMissedOnce(t, network, call)
		})
		t.Run(fmt.Sprint("paused ", descriptionSize), func(t *testing.T) {
			network, bob, call := interruptInviteTransfer(t, descriptionSize, (*simnet.Phone).Pause)
			bob.Resume()
			require.True(t, network.RunUntil(call.HasRingback, 15*time.Second))
		})
	}
}
