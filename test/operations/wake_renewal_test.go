package operations

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestSuspendThatOverlapsTheWakeRenewsTheMembership(t *testing.T) {
	t.Parallel()
	for name, shouldResume := range map[string]bool{"Suspend alone": false, "during Resume": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, ctx := startSleepingPhone(t), localphonetest.NewContext(t)
			expiry := p.installExpiringMembership()
			p.startIssuer()
			phone := localphonetest.StartPhone(t, p.profile, client.Options{ListenPacket: func() (net.PacketConn, error) {
				socket, err := net.ListenUDP("udp", nil)
				return slowSocket{socket, 200 * time.Millisecond}, err
			}})
			var resumption sync.WaitGroup
			if shouldResume {
				resumption.Go(func() { _ = phone.Resume(ctx) }) // The result of Suspend covers it.
				require.Eventually(t, func() bool {
					status, _ := phone.GetStatus()
					return status.State != client.StateOffline && status.State != client.StateSuspended
				}, localphonetest.Timeout, time.Millisecond)
			}
			require.NoError(t, phone.Suspend(ctx, p.subscription))
			resumption.Wait()
			p.requireRenewal(expiry)
		})
	}
}

// attachmentRecorder collects the IDs of the attachments on which its sockets send data.
type attachmentRecorder struct {
	net.PacketConn
	ids *sync.Map
}

func (r attachmentRecorder) WriteTo(data []byte, destination net.Addr) (int, error) {
	if packet := new(access.Packet); packet.Parse(data) && packet.Kind == access.PacketData {
		r.ids.Store(packet.ID, true)
	}
	return r.PacketConn.WriteTo(data, destination)
}

// Further attachments would stay unregistered while the issuer is down, and show a portal the address of a phone that was called.
func TestRenewalUsesTheAttachmentsOfTheWake(t *testing.T) {
	t.Parallel()
	p, ctx := startSleepingPhone(t), localphonetest.NewContext(t)
	expiry := p.installExpiringMembership()
	countAttachmentsOfWake := func() (count int) {
		var ids sync.Map
		phone := localphonetest.StartPhone(t, p.profile, client.Options{ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp", nil)
			return attachmentRecorder{socket, &ids}, err
		}})
		require.NoError(t, phone.Resume(ctx))
		require.NoError(t, phone.Suspend(ctx, p.subscription))
		require.NoError(t, phone.Close())
		for range ids.Range {
			count++
		}
		return count
	}
	require.LessOrEqual(t, countAttachmentsOfWake(), 2)
	p.startIssuer()
	require.LessOrEqual(t, countAttachmentsOfWake(), 2)
	p.requireRenewal(expiry)
}
