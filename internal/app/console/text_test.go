package console

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"rsc.io/qr"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
)

const sampleAddress = "mist1kv2dq26akyd4zf3rd6csp2ywpreavst2intkjh6gzxhk4oifxxekbw2x"

func TestParseText(t *testing.T) {
	for line, expected := range map[string]request{
		"CALL  Bob  B":        {Command: "call", Peer: "Bob B"},
		"call bob --withhold": {Command: "call", Peer: "bob", Withhold: true},
		"answer":              {Command: "answer"},
		"update\tv=0 x":       {Command: "update", Description: new("v=0 x")},
		"add Bob B " + sampleAddress[:30] + " " + sampleAddress[30:]: {Command: "add", Name: "Bob B", Address: sampleAddress},
		"add Bob 12345": {Command: "add", Name: "Bob", Address: "12345"},
	} {
		parsed, err := parseText(line)
		require.NoError(t, err)
		require.Equal(t, expected, *parsed)
	}
	_, err := parseText("hangup now")
	require.ErrorContains(t, err, "takes no argument")
}

func FuzzParseLine(f *testing.F) {
	f.Add(`{"command":"call","peer":"bob","id":[1]}`)
	f.Add("add a mist1 b")
	f.Fuzz(func(t *testing.T, line string) {
		for _, parse := range []func(string) (*request, error){parseText, parseJSON} {
			parsed, err := parse(line)
			var output strings.Builder
			(&session{Config: Config{IsJSON: true, Output: &output}}).emitReply(parsed, err)
			require.True(t, json.Valid([]byte(output.String())), output.String())
		}
	})
}

// FuzzRemoteText checks that a peer controls no line's start, and no control character.
func FuzzRemoteText(f *testing.F) {
	f.Add("\x1b[2J\r\nConnected.\u202e", []byte("v=0\r\nCall ended.\x1b[H\n"+strings.Repeat("x", 500)+strings.Repeat("\n", 500)))
	f.Add(`" is a contact`, []byte{0xff, 0x9b})
	f.Fuzz(func(t *testing.T, displayName string, description []byte) {
		report := &event{Event: eventIncoming, DisplayName: displayName}
		report.setDescription(description)
		lines := strings.Split(strings.TrimPrefix(formatEvent(report), "\a"), "\n")
		require.LessOrEqual(t, len(lines), maxDescriptionLineCount+4)
		require.False(t, strings.ContainsFunc(strings.Join(lines, ""), safetext.IsUnsafe))
		for _, line := range lines[1 : len(lines)-1] {
			require.Regexp(t, `^  (\| |not a contact, )`, line)
		}
	})
}

func TestQRCodeShowsEveryModule(t *testing.T) {
	address, err := client.ParseAddress(sampleAddress)
	require.NoError(t, err)
	text, err := renderQRCode(address, false)
	require.NoError(t, err)
	expected, err := qr.Encode(strings.ToUpper(sampleAddress), qr.M)
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	const quietZoneWidth = 4
	require.Len(t, lines, (expected.Size+2*quietZoneWidth+1)/2)
	for lineIndex, line := range lines {
		require.Len(t, []rune(line), expected.Size+2*quietZoneWidth)
		for column, character := range []rune(line) {
			x, y := column-quietZoneWidth, 2*lineIndex-quietZoneWidth
			require.Equal(t, expected.Black(x, y), strings.ContainsRune("█▀", character))
			require.Equal(t, expected.Black(x, y+1), strings.ContainsRune("█▄", character))
		}
	}
}
