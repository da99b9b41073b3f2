package registry

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

func TestUnknownOptionsAreSkippedBeforeAFrameAndEachMessage(t *testing.T) {
	receiver, sender, _ := startTestGroup(t).getRoles()
	var notices []string
	receiver.SetNoticeHandler(func(_ clock.Time, notice []byte) bool {
		notices = append(notices, string(notice))
		return true
	})
	payload := appendFixed(codectest.PrependOptions(nil), &frameHeader{protocolVersion, sender.Replica.group.boot, receiver.Replica.group.boot, 0, sender.Replica.group.buildStatus()})
	for _, notice := range []string{"first", "second"} {
		message := appendMessage(nil, kindNotice, func(buffer []byte) []byte { return append(buffer, notice...) })
		payload = slices.Concat(payload, codectest.PrependOptions(message))
	}
	receiver.HandleFrame(receiver.readClock(), node.Frame{From: &sender.buildView().Self, Payload: payload})
	require.Equal(t, []string{"first", "second"}, notices)
}

func TestUnknownOptionsAreSkippedBeforeAMoveMessage(t *testing.T) {
	receiver, _, _ := startTestGroup(t).getRoles()
	query := appendFixed(nil, &moveMessage{Version: protocolVersion, Kind: moveQuery})
	for expectedCount, payload := range [][]byte{codectest.PrependOptions(query), {0x80, 2, 0}} {
		receiver.HandleMoveFrame(receiver.readClock(), node.Frame{From: &topology.Router{ID: 9, Level: topology.Lighthouse, Group: 2}, Payload: payload})
		require.Equal(t, expectedCount, receiver.Replica.group.environment.Metrics.GetLossCount("registry_malformed"))
	}
}
