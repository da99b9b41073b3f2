package scenario

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A portal's dump has each phone's address and delivery ID. Whoever got an attachment with that ID could call an identity later,
// and see whether the invite arrives there.
func TestDeliveryIDFromADumpAttractsNoInvite(t *testing.T) {
	t.Parallel()
	network := startLargeRegion(t, 2)
	caller, callee := network.Phones[0], network.Phones[1]
	portal := callee.GetPortals()[0]
	frames := network.Copy(simnet.AtHop(simnet.RelayToPortal), simnet.To(portal), simnet.OfClass(wire.ClassInvite))
	lostInvites := network.Drop(simnet.To(callee), simnet.OfClass(wire.ClassInvite))
	call := caller.Call(callee)
	network.WaitUntil(frames.HasMatched)
	lostInvites.Remove()
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Cancel())
	var down wire.Down
	require.True(t, down.Parse(frames.Messages[0].Data, topology.Portal))
	dumpedDelivery := (*wire.Token)(down.Route).GetDelivery()

	portal.CutPower()
	network.WaitUntil(hasReplaced(callee, portal))
	portal.Restart()
	network.Run(time.Minute)

	// The outsider's first initiation to that portal is replaced by one that states the ID.
	outsider := network.AddPhone("outsider")
	packets := network.Hold(simnet.From(outsider))
	for !slices.ContainsFunc(packets.Messages, simnet.To(portal)) {
		outsider.Reboot()
		outsider.Login()
		network.Run(time.Second)
	}
	portals := network.GetDirectory().Regions[0].Portals
	entry := portals[slices.IndexFunc(portals, func(entry topology.PortalEntry) bool { return entry.ID == portal.ID })]
	hello := access.Hello{IsSuccessor: true}
	binary.BigEndian.PutUint64(hello.Seed[:], dumpedDelivery)
	initiator, err := access.NewInitiatorWithHello(entry.PublicKey, hello, crypt.NewRandom())
	require.NoError(t, err)
	initiation := packets.Messages[slices.IndexFunc(packets.Messages, simnet.To(portal))]
	require.Equal(t, len(initiation.Data), copy(initiation.Data, initiator.Packet.Append(nil)))
	responses := network.Copy(simnet.From(portal), simnet.To(outsider))
	initiation.Send()
	network.WaitUntil(responses.HasMatched)

	invites := network.Copy(simnet.From(portal), simnet.To(outsider), simnet.OfClass(wire.ClassInvite))
	network.Drop(simnet.To(caller)) // The caller retransmits, as a modified one can at any time.
	caller.Call(callee)
	network.Run(timing.MaxRefreshInterval)
	require.False(t, invites.HasMatched(), "the holder of the dump has linked the callee's identity to its address")
}
