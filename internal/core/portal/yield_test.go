package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestPortalReportsALoginBacklogUntilItHasEnded(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	forwardFrame := func() wire.Flags {
		f.sent = nil
		f.sendFrame(phone, wire.ClassInCall)
		var up wire.Up
		require.True(t, up.Parse(f.network.TakeOne(t).Payload, topology.Portal))
		return up.Flags
	}
	f.network.QueueDelay = 14 * timing.AdmissionTarget
	require.Zero(t, forwardFrame())
	for range 2000 {
		f.advance(time.Millisecond)
		f.admitHandshake(f.now, phoneEndpoint, &access.Packet{Kind: access.PacketInitiation})
	}
	require.Equal(t, wire.FlagLoginBacklog, forwardFrame())
	f.network.QueueDelay = 0
	f.advance(timing.AdmissionMemory)
	require.Zero(t, forwardFrame())
}

func TestPortalYieldsOnlyInvitesAndOnlyOnFullCPUsDuringALoginBacklog(t *testing.T) {
	for _, test := range []struct {
		name                   string
		areCPUsFull, isRefused bool
		flags                  wire.Flags
	}{
		{name: "idle CPUs", flags: wire.FlagLoginBacklog},
		{name: "no backlog", areCPUsFull: true},
		{name: "both", areCPUsFull: true, flags: wire.FlagLoginBacklog, isRefused: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			if test.areCPUsFull {
				f.GetBatchPeriod = func() time.Duration { return timing.FullCPUBatchPeriod }
			}
			phone := f.attach()
			for range 20 {
				f.advance(100 * time.Millisecond)
				f.deliver(phone, test.flags|wire.FlagBestEffort)
				require.Equal(t, wire.FlagBestEffort, f.openReply(phone, f.takePacket()).Flags)
			}
			require.Equal(t, test.flags != 0, f.HasLoginBacklog(f.now))
			if reply := f.sendFrame(phone, wire.ClassInvite); test.isRefused {
				require.Equal(t, wire.Refusal{Reason: wire.ReasonOverload, Tag: 77}, f.openRefusal(phone, reply))
			} else {
				f.network.TakeOne(t)
			}
			for _, class := range []wire.Class{wire.ClassRegister, wire.ClassInCall} {
				require.Equal(t, access.Packet{}, f.sendFrame(phone, class))
				f.network.TakeOne(t)
			}
			f.attach()
		})
	}
}
