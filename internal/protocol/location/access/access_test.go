package access

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
	"github.com/vanterra/mist/internal/testutil/propertytest"
)

type handshake struct {
	initiation, response []byte
	phone, portal        Session
}

func runHandshake(t require.TestingT) handshake {
	random, staticKey := crypt.NewSeededRandom([32]byte{}), crypt.ImportPrivateKey(crypt.Key(codectest.Repeat(0x33, 32)))
	initiator, err := NewInitiator(staticKey.Public, random)
	require.NoError(t, err)
	expected := HandshakeResponse{Token: wire.NewToken(7, 8, 9), ResetToken: ResetToken(codectest.Repeat(0x44, 16)), PortalTime: 10, DirectoryVersion: 11}
	var response Packet
	portal, encoded, authentic := Respond(nil, staticKey, &initiator.Packet, &expected, random)
	require.True(t, authentic && response.Parse(encoded))

	forged := Packet{Ciphertext: codectest.Repeat(9, handshakeMessageSize)}
	_, _, authentic = initiator.Finish(&forged)
	require.False(t, authentic)

	phone, handshakeResponse, authentic := initiator.Finish(&response)
	require.True(t, authentic)
	require.Equal(t, expected, handshakeResponse)
	return handshake{initiator.Packet.Append(nil), response.Append(nil), phone, portal}
}

func TestVectors(t *testing.T) {
	result := runHandshake(t)
	keepalive := result.phone.Seal(nil, (&Request{Kind: MessageKeepalive, Echo: 12}).Append(nil))
	for name, encoded := range map[string][]byte{"Initiation": result.initiation, "Response": result.response, "Keepalive": keepalive} {
		t.Run(name, func(t *testing.T) { codectest.RequireVector(t, name, encoded) })
	}
}

func TestUnknownOptionsAreSkipped(t *testing.T) {
	request, reply := Request{Kind: MessageMappingTest, Port: 1}, Reply{Kind: MessageKeepalive, Echo: 2}
	codectest.RequireSkipsOptions(t, request, request.Append(nil), (*Request).Parse)
	codectest.RequireSkipsOptions(t, reply, reply.Append(nil), (*Reply).Parse)
}

func TestRespondLeavesNothingOnTheHeap(t *testing.T) {
	random, staticKey, buffer := crypt.NewRandom(), crypt.ImportPrivateKey(crypt.Key{1}), make([]byte, 0, MaxPacketSize)
	initiator, err := NewInitiator(staticKey.Public, random)
	require.NoError(t, err)
	var isAuthentic bool
	require.Zero(t, testing.AllocsPerRun(1, func() {
		_, _, isAuthentic = Respond(buffer, staticKey, &initiator.Packet, &HandshakeResponse{}, random)
	}))
	require.True(t, isAuthentic)
}

func TestOnlyThePortalOfAHandshakeCanDemandAnUpgrade(t *testing.T) {
	random, staticKey := crypt.NewRandom(), crypt.ImportPrivateKey(crypt.Key{1})
	initiator, err := NewInitiator(staticKey.Public, random)
	require.NoError(t, err)
	other, err := NewInitiator(staticKey.Public, random)
	require.NoError(t, err)
	encoded := initiator.Packet.Append(nil)
	encoded[0] = Version - 1
	initiation, isOutdated := ParseOutdated(encoded)
	require.True(t, isOutdated)

	notice, _ := NewUpgradeNotice(staticKey, &initiation)
	require.True(t, initiator.VerifyUpgradeNotice(&notice))
	require.False(t, other.VerifyUpgradeNotice(&notice), "a replayed notice")
	notice, _ = NewUpgradeNotice(crypt.ImportPrivateKey(crypt.Key{1: 2}), &initiation)
	require.False(t, initiator.VerifyUpgradeNotice(&notice), "a notice under another key")
}

func TestRepliesAreNoLongerThanRequests(t *testing.T) {
	result := runHandshake(t)
	require.LessOrEqual(t, len(result.response), len(result.initiation))
	require.Less(t, len((&Packet{Kind: PacketReset}).Append(nil)), DataOverhead+1)
	require.Len(t, (&Request{Kind: MessageKeepalive}).Append(nil), len((&Reply{Kind: MessageKeepalive}).Append(nil)))
	require.Len(t, (&Request{Kind: MessageDirectory}).Append(nil), len((&Reply{Kind: MessageDirectory, Payload: make([]byte, DirectoryChunkSize)}).Append(nil)))
}

func TestSessionAcceptsEachPacketInTheWindowOnce(t *testing.T) {
	established := runHandshake(t)
	packets := make([]Packet, 200)
	for index := range packets {
		require.True(t, packets[index].Parse(established.phone.Seal(nil, []byte{byte(index)})))
	}
	propertytest.Check(t, func(t *rapid.T) {
		portal, highest, accepted := established.portal, -1, map[int]bool{}
		for _, index := range rapid.SliceOf(rapid.IntRange(0, len(packets)-1)).Draw(t, "arrivals") {
			incoming, _ := portal.Open(nil, &packets[index])
			require.Equal(t, !accepted[index] && highest-index < replayWindowSize, incoming.Message != nil, "packet %d", index)
			require.Equal(t, index > highest, incoming.IsNewest)
			if incoming.Message != nil {
				accepted[index], highest = true, max(highest, index)
				require.Equal(t, []byte{byte(index)}, incoming.Message)
			}
		}
	})
}

// FuzzParse checks that each message has exactly one encoding.
func FuzzParse(f *testing.F) {
	f.Add(runHandshake(f).initiation)
	f.Add((&Request{Kind: MessageFrame, Class: wire.ClassRegister, Payload: make([]byte, minPayloadSize)}).Append(nil))
	f.Add((&Request{Kind: MessageNeighbors}).Append(nil))
	f.Add((&Request{Kind: MessageKeepalive, Pass: [8]byte{1}}).Append(nil))
	f.Add((&Reply{Kind: MessageNeighbors}).Append(nil))
	f.Add((&Reply{Kind: MessageDirectory}).Append(nil))
	f.Add((&Reply{Kind: MessageDirectory, HasBriefOutage: true}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if packet := new(Packet); packet.Parse(data) {
			require.Equal(t, data, packet.Append(nil))
		}
		if request := new(Request); request.Parse(data) {
			require.Equal(t, codec.SkipOptions(data), codec.SkipOptions(request.Append(nil)))
		}
		if reply := new(Reply); reply.Parse(data) {
			// Append repeats the optional fields that Parse knows, and no others.
			encoded, reparsed := reply.Append(nil), new(Reply)
			require.Equal(t, codec.SkipOptions(data), codec.SkipOptions(encoded))
			require.LessOrEqual(t, len(encoded), len(data))
			require.True(t, reparsed.Parse(encoded))
			require.Equal(t, reply, reparsed)
		}
	})
}
