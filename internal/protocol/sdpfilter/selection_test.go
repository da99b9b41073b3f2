package sdpfilter

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The priorities of Chromium's relay candidates over UDP and IPv4, UDP and IPv6, and TCP.
const udpPriority, ipv6Priority, tcpPriority = 50340095, 50342655, 16785407

func formatCandidate(componentID, priority, port int) string {
	return fmt.Sprintf("candidate:%d %d udp %d 192.0.2.1 %d typ relay raddr 0.0.0.0 rport 0 generation 0", port, componentID, priority, port)
}

func formatStream(usernameFragment string, port int, candidates ...string) string {
	return strings.Join(append([]string{fmt.Sprintf("m=audio %d UDP/TLS/RTP/SAVPF 0\r\na=ice-ufrag:%s", port, usernameFragment)}, candidates...), "\r\na=") + "\r\n"
}

func filterText(t *testing.T, f *Filter, text string) string {
	filtered, err := f.FilterOutgoing([]byte(text))
	require.NoError(t, err)
	return string(filtered)
}

func TestDescriptionsLookAlikeOnEveryNetwork(t *testing.T) {
	video := formatStream("v", 9, formatCandidate(1, tcpPriority, 6000), formatCandidate(2, tcpPriority-1, 6001))
	var results []string
	for _, candidates := range [][]string{
		{formatCandidate(1, tcpPriority, 5000)},
		{formatCandidate(1, tcpPriority, 5002), formatCandidate(1, udpPriority, 5000)},
		{formatCandidate(1, ipv6Priority, 5004), formatCandidate(1, udpPriority, 5000), formatCandidate(1, tcpPriority, 5002)},
	} {
		results = append(results, filterText(t, &Filter{RelayAddresses: filter.RelayAddresses}, header+formatStream("a", 5000, candidates...)+video))
		require.Equal(t, results[0], results[len(results)-1])
	}
	require.Regexp(t, `(?s) 1 udp 16777215 192.0.2.1 5000 .* 1 udp 16777215 192.0.2.1 6000 .* 2 udp 16777214 192.0.2.1 6001 `, results[0])
}

func TestOneCandidateTricklesForEachComponentAndRestart(t *testing.T) {
	for _, format := range []string{`%[1]s`, `a=%[1]s`, `{"candidate":%q,"sdpMid":"0","sdpMLineIndex":0,"usernameFragment":%q}`, `{"ice":%[1]q}`} {
		f := &Filter{RelayAddresses: filter.RelayAddresses}
		for _, usernameFragment := range []string{"first", "restarted"} {
			isAdmitted := func(componentID, priority, port int) bool {
				return selectInText(t, f, fmt.Sprintf(format, formatCandidate(componentID, priority, port), usernameFragment)) != ""
			}
			port := 1000 * len(usernameFragment)
			filterText(t, f, header+formatStream(usernameFragment, 9))
			require.True(t, isAdmitted(1, tcpPriority, port), format)
			require.False(t, isAdmitted(1, udpPriority, port+2), format)
			require.True(t, isAdmitted(1, tcpPriority, port), "a repetition")
			require.True(t, isAdmitted(2, udpPriority, port+1), format)
		}
	}
}

func TestLaterDescriptionRepeatsTheTrickledCandidate(t *testing.T) {
	f := &Filter{RelayAddresses: filter.RelayAddresses}
	filterText(t, f, header+formatStream("a", 9)+formatStream("v", 9))
	for index, port := range []int{5002, 6000} {
		require.NotEmpty(t, selectInText(t, f, fmt.Sprintf(`{"candidate":%q,"sdpMLineIndex":%d}`, formatCandidate(1, tcpPriority, port), index)))
	}
	filtered := filterText(t, f, header+formatStream("a", 9, formatCandidate(1, udpPriority, 5000), formatCandidate(1, tcpPriority, 5002)))
	require.Contains(t, filtered, " 5002 ")
	require.NotContains(t, filtered, " 5000 ")
}

// selectInText returns what the peer gets of a message.
func selectInText(t *testing.T, f *Filter, text string) string {
	if selected, isAdmitted := f.SelectInMessage([]byte(filterText(t, f, text))); isAdmitted {
		return string(selected)
	}
	return ""
}

func TestBatchPassesOneCandidateOfAComponent(t *testing.T) {
	for _, format := range []string{
		`[%q,%q,%q]`, "a=%s\r\na=%s\r\na=%s\r\n", "a=ice-ufrag:abcd\r\na=%s\r\na=%s\r\na=%s\r\n", `{"lines":"%s\n%s\n%s"}`,
		`{"sdpMLineIndex":0,"candidates":[%q,%q,%q]}`,
		`{"type":"ice","batch":[{"candidate":%q,"sdpMLineIndex":0},{"candidate":%q,"sdpMLineIndex":0},{"candidate":%q,"sdpMLineIndex":0}]}`,
	} {
		f := &Filter{RelayAddresses: filter.RelayAddresses}
		formatBatch := func(port int) string {
			return fmt.Sprintf(format, formatCandidate(1, udpPriority, port), formatCandidate(1, tcpPriority, port+2), formatCandidate(2, udpPriority, port+1))
		}
		selected := selectInText(t, f, formatBatch(5000))
		require.Regexp(t, `(?s) 5000 typ .* 5001 typ `, selected, format)
		require.NotContains(t, selected, " 5002 ", format)
		require.Equal(t, json.Valid([]byte(formatBatch(5000))), json.Valid([]byte(selected)), format)
		require.Empty(t, selectInText(t, f, formatBatch(6000)), format)
	}
}

func TestBatchKeepsTheCandidatesOfDifferentStreams(t *testing.T) {
	for _, format := range []string{
		`[{"sdpMLineIndex":0,"candidate":%q}, {"sdpMLineIndex":1,"candidate":%q}]`, `{"video":[%q],"audio":[%q]}`,
		"a=mid:0\r\na=%s\r\na=mid:1\r\na=%s\r\n", `{"sdp":"m=audio 9 UDP 0\r\na=%s\r\nm=video 9 UDP 0\r\na=%s\r\n"}`,
	} {
		f := &Filter{RelayAddresses: filter.RelayAddresses}
		batch := fmt.Sprintf(format, formatCandidate(1, udpPriority, 5000), formatCandidate(1, udpPriority, 5002))
		require.Equal(t, filterText(t, f, batch), selectInText(t, f, batch), format)
	}
}

func TestEndOfCandidatesDoesNotNameTheStreamOfItsNeighbor(t *testing.T) {
	f := &Filter{RelayAddresses: filter.RelayAddresses}
	formatBatch := func(endedIndex, index, port int) string {
		return fmt.Sprintf(`[{"candidate":"","sdpMLineIndex":%d},{"candidate":%q,"sdpMLineIndex":%d}]`, endedIndex, formatCandidate(1, udpPriority, port), index)
	}
	require.Contains(t, selectInText(t, f, formatBatch(2, 0, 5000)), " 5000 ")
	require.Contains(t, selectInText(t, f, formatBatch(0, 1, 6000)), " 6000 ")
	require.JSONEq(t, `[{"candidate":"","sdpMLineIndex":3}]`, selectInText(t, f, formatBatch(3, 0, 5002)))
}

func TestFragmentsPassOneCandidateOfAComponent(t *testing.T) {
	f := &Filter{RelayAddresses: filter.RelayAddresses}
	formatFragment := func(mediaID, port int) string {
		return fmt.Sprintf("a=ice-ufrag:abcd\r\nm=audio 9 RTP/AVP 0\r\na=mid:%d\r\na=%s\r\n", mediaID, formatCandidate(1, udpPriority, port))
	}
	require.Contains(t, selectInText(t, f, formatFragment(0, 5000)), " 5000 ")
	require.Contains(t, selectInText(t, f, formatFragment(1, 6000)), " 6000 ")
	require.Empty(t, selectInText(t, f, formatFragment(0, 5002)))
}

func TestDescriptionAfterAFailedRestartRepeatsTheCandidateOfItsGeneration(t *testing.T) {
	f := &Filter{RelayAddresses: filter.RelayAddresses}
	filterText(t, f, header+formatStream("first", 9, formatCandidate(1, tcpPriority, 5002)))
	filterText(t, f, header+formatStream("second", 9, formatCandidate(1, tcpPriority, 6000)))
	f.RecordFailedUpdate()
	require.NotContains(t, filterText(t, f, header+formatStream("first", 9, formatCandidate(1, udpPriority, 5000), formatCandidate(1, tcpPriority, 5002))), " 5000 ")
}

func TestCandidateAfterAFailedRestartCountsForEveryGeneration(t *testing.T) {
	f := &Filter{RelayAddresses: filter.RelayAddresses}
	filterText(t, f, header+formatStream("first", 9))
	filterText(t, f, header+formatStream("second", 9))
	f.RecordFailedUpdate()
	require.NotEmpty(t, selectInText(t, f, formatCandidate(1, udpPriority, 5000)))
	require.Empty(t, selectInText(t, f, formatCandidate(1, tcpPriority, 5002)))
	filterText(t, f, header+formatStream("first", 9))
	require.Empty(t, selectInText(t, f, formatCandidate(1, tcpPriority, 5002)))
	filterText(t, f, header+formatStream("third", 9))
	require.NotEmpty(t, selectInText(t, f, formatCandidate(1, udpPriority, 7000)))
}
