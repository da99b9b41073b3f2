package client

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
)

// Package scenario produces these events, which need losses at exact moments.

func TestCrossedUpdateHasItsOwnError(t *testing.T) {
	require.ErrorIs(t, getUpdateError(&phone.Event{Kind: phone.EventUpdateFailed, Reason: phone.ReasonCrossed}), ErrUpdateCrossed)
}

func TestRevertedUpdateRestoresThePeersDescription(t *testing.T) {
	call := (&Phone{options: Options{DirectMedia: true}, calls: map[phone.CallID]*Call{}}).addCall(phone.CallID{}, Peer{})
	call.previousDescription, call.description = []byte("previous"), []byte("answered")
	call.handleEvent(&phone.Event{Kind: phone.EventUpdateReverted})
	require.Len(t, call.Reverted(), 1)
	require.Equal(t, "previous", string(call.GetPeerDescription()))
}

func TestRevertedUpdateKeepsTheCandidateOfAPendingICERestart(t *testing.T) {
	for _, isRestartPending := range []bool{false, true} {
		call := (&Phone{options: Options{DirectMedia: true}, calls: map[phone.CallID]*Call{}}).addCall(phone.CallID{}, Peer{})
		call.filter.RelayAddresses = []netip.Addr{netip.MustParseAddr("192.0.2.1")}
		const header, candidateFormat = "v=0\r\nm=audio 9 RTP/AVP 0\r\na=ice-ufrag:", "a=candidate:1 1 udp 9 192.0.2.1 %d typ relay"
		for _, description := range []string{header + "first\r\n" + fmt.Sprintf(candidateFormat, 5000), header + "second\r\n"} {
			_, err := call.filter.FilterOutgoing([]byte(description))
			require.NoError(t, err)
		}
		if isRestartPending { // Otherwise the second description is the reverted answer.
			call.updateResult = make(chan *phone.Event, 1)
		}
		isAdmitted := func(port int) bool {
			_, isSelected := call.filter.SelectInMessage(fmt.Appendf(nil, candidateFormat, port))
			return isSelected
		}
		call.handleEvent(&phone.Event{Kind: phone.EventUpdateReverted})
		require.Equal(t, isRestartPending, isAdmitted(6000))
		require.False(t, isAdmitted(6002))
	}
}
