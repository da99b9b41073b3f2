package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestPortalStatusKeepsTheLowestUnreachableHomesAndFitsAPacket(t *testing.T) {
	reply := Reply{Kind: MessageFrame, Payload: []byte{1}}
	for home := range topology.Home(12) {
		reply.PortalStatus.UnreachableHomes.Add(home * 5 % 12)
		reply.PortalStatus.UnreachableHomes.Add(home * 5 % 12)
	}
	require.Equal(t, []topology.Home{0, 1, 2, 3, 4, 5, 6}, reply.PortalStatus.UnreachableHomes.List())
	var parsed Reply
	require.True(t, parsed.Parse(reply.Append(nil)))
	require.Equal(t, reply, parsed)
	for size := range wire.MaxPayloadSize + 1 {
		reply.Payload = make([]byte, size)
		require.LessOrEqual(t, len(reply.Append(nil))+DataOverhead, MaxPacketSize)
	}
}

func FuzzUnreachableHomes(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 9})
	f.Add([]byte{2, 0, 9, 0, 9})
	f.Add([]byte{200, 0, 1})
	f.Fuzz(func(t *testing.T, value []byte) {
		value = value[:min(len(value), 255)]
		var parsed Reply
		if parsed.Parse((&Reply{Kind: MessageEmpty}).Append(append([]byte{optionUnreachableHomes, byte(len(value))}, value...))) {
			var rebuilt topology.HomeSet
			for _, home := range parsed.PortalStatus.UnreachableHomes.List() {
				rebuilt.Add(home)
			}
			require.Equal(t, rebuilt, parsed.PortalStatus.UnreachableHomes)
		}
	})
}

func TestEveryReturnEpochIsEncoded(t *testing.T) {
	for epoch := range uint8(ReturnEpochCount) {
		reply, parsed := Reply{Kind: MessageEmpty, PortalStatus: PortalStatus{GroupOutage: GroupOutage{IsActive: true, ReturnEpoch: epoch}}}, Reply{}
		require.True(t, parsed.Parse(reply.Append(nil)))
		require.Equal(t, reply.PortalStatus, parsed.PortalStatus)
	}
}
