package history_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/history"
)

// everyKind has each kind of event, as the writer encodes it.
const everyKind = `{"t":0,"event":"shard","name":"1/1","clock_skew":250000,"shard_count":1}
{"t":1,"event":"phase","name":"pëak \"1\""}
{"t":2,"event":"fault","action":"kill","routers":["portal-1","spine-2"]}
{"t":3,"event":"login","identity":7,"incarnation":"first","address":"mist1a"}
{"t":4,"event":"register_ack","identity":7,"incarnation":"first","version":1}
{"t":5,"event":"register_ack","identity":7,"incarnation":"first","version":2,"roam_delay":900}
{"t":6,"event":"call_start","call":"c","caller":7,"callee":"bob","incarnation":"first","cohort":"hot","caller_region":1,"callee_region":3}
{"t":7,"event":"ring","call":"c","identity":"bob","incarnation":3,"version":9}
{"t":8,"event":"ringback","call":"c"}
{"t":9,"event":"outcome","call":"c","outcome":"connected","reason":""}
{"t":10,"event":"callee_connected","call":"c"}
{"t":11,"event":"hangup","call":"c","side":"callee"}
{"t":11,"event":"call_end","call":"c","side":"caller","reason":"remote hang-up"}
{"t":11,"event":"call_end","call":"c","side":"callee","reason":"hangup","descriptions":4294967295}
{"t":11,"event":"reject","call":"d"}
{"t":11,"event":"login","identity":7,"incarnation":"second","device":"tablet","address":"mist1a"}
{"t":11,"event":"missed","call":"d","identity":7,"state":"missed"}
{"t":11,"event":"missed","call":"e","identity":7,"state":"unconfirmed"}
{"t":11,"event":"report_ack","call":"e","identity":7}
{"t":11,"event":"reports_dropped","identity":7,"count":3}
{"t":12,"event":"logout","identity":"bob","incarnation":3}
{"t":13,"event":"power_off","identity":7,"incarnation":"first"}
`

// rewrite merges histories and encodes the result.
func rewrite(histories ...string) (string, error) {
	var output strings.Builder
	var readers []*history.Reader
	symbols := new(history.Symbols)
	for index, text := range histories {
		readers = append(readers, history.NewReader(fmt.Sprintf("%d.jsonl", index+1), strings.NewReader(text), symbols))
	}
	writer := history.NewWriter(&output, symbols, func(history.Identity) string { return "mist1a" })
	if err := history.Merge(readers, writer); err != nil {
		return "", err
	}
	err := writer.Flush()
	return output.String(), err
}

func TestEveryKindRoundTrips(t *testing.T) {
	output, err := rewrite(everyKind)
	require.NoError(t, err)
	require.Equal(t, strings.Split(everyKind, "\n"), strings.Split(output, "\n"))
}

func TestReaderAcceptsOtherWriters(t *testing.T) {
	const expected = `{"t":1500,"event":"outcome","call":7,"outcome":"busy","reason":""}` + "\n"
	for name, input := range map[string]string{
		"spaces and key order":  `{ "outcome": "busy", "call": 7, "event": "outcome", "t": 1500 }`,
		"byte order mark, CRLF": "\ufeff" + strings.TrimSpace(expected) + "\r\n\r\n",
		"unknown fields":        `{"t":1500,"x":{"t":1,"call":[2,"}"]},"event":"outcome","call":7,"outcome":"busy","side":3}`,
		"null reason":           `{"t":1500,"event":"outcome","call":7,"outcome":"busy","reason":null}`,
		"floating-point time":   `{"t":1.5e3,"event":"outcome","call":7,"outcome":"busy"}`,
		"number as a string":    `{"t":1500,"event":"outcome","call":"7","outcome":"busy"}`,
		"escapes":               `{"t":1500,"event":"\u006futcome","c\u0061ll":"\u0037","outcome":"busy"}`,
	} {
		output, err := rewrite(input)
		require.NoError(t, err, name)
		require.JSONEq(t, expected, output, name)
	}
}

func TestDistinctNamesStayDistinct(t *testing.T) {
	names := []string{`0`, `"00"`, `-1`, `""`, `9223372036854775807`, `9223372036854775808`, `18446744073709551616`, `"a"`}
	symbols, calls := new(history.Symbols), map[uint64]bool{}
	for _, name := range names {
		var event history.Event
		line := `{"t":1,"event":"ringback","call":` + name + "}"
		require.NoError(t, history.NewReader("", strings.NewReader(line), symbols).Read(&event))
		calls[event.Call] = true
	}
	require.Len(t, calls, len(names))
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	const first = `{"t":5,"event":"phase","name":"peak"}` + "\n\n"
	for line, expected := range map[string]string{
		`{"t":6,"event":"ringback","call"`:                   "line is not a JSON object",
		`{"t":6,"event":"ringback","call":1} x`:              "line is not a JSON object",
		`[1]`:                                                "line is not a JSON object",
		`{"event":"ringback","call":1}`:                      `field "t" is missing`,
		`{"t":6.5,"event":"ringback","call":1}`:              `field "t" is "6.5": expected an unquoted integer`,
		`{"t":"6","event":"ringback","call":1}`:              `field "t" is "6": expected an unquoted integer`,
		`{"t":4,"event":"ringback","call":1}`:                "t 4 is before the previous event's t 5",
		`{"t":6,"event":"rang","call":1}`:                    `field "event" is "rang": expected one of phase, fault`,
		`{"t":6,"event":"ringback"}`:                         `ringback event: field "call" is missing`,
		`{"t":6,"event":"ringback","call":[]}`:               `ringback event: field "call" is "[]": expected a string or an integer`,
		`{"t":6,"event":"hangup","call":1,"side":"both"}`:    `hangup event: field "side" is "both": expected one of caller, callee`,
		`{"t":6,"event":"shard","name":"","clock_skew":-1}`:  `shard event: field "clock_skew" is "-1": expected an integer from 0 to`,
		`{"t":6,"event":"outcome","call":1,"outcome":"won"}`: `outcome event: field "outcome" is "won": expected one of connected`,
		strings.Repeat("x", history.MaxLineSize+1):           "line is longer than 1048576 bytes",
	} {
		_, err := rewrite(first + line)
		require.ErrorContains(t, err, "1.jsonl:3: "+expected)
	}
	_, err := rewrite("\n")
	require.EqualError(t, err, "1.jsonl: history has no events")
	_, err = rewrite("\xff\xfe{\x00")
	require.ErrorContains(t, err, "UTF-16")
	reader := history.NewReader("disk", iotest.ErrReader(io.ErrUnexpectedEOF), new(history.Symbols))
	require.ErrorIs(t, reader.Read(new(history.Event)), io.ErrUnexpectedEOF)
}

func TestMergeOrdersByTime(t *testing.T) {
	formatLines := func(times ...int) (lines string) {
		for _, time := range times {
			lines += fmt.Sprintf(`{"t":%d,"event":"ringback","call":1}`+"\n", time)
		}
		return lines
	}
	output, err := rewrite(formatLines(2, 3, 9), formatLines(-1), formatLines(1, 3, 4))
	require.NoError(t, err)
	require.Equal(t, formatLines(-1, 1, 2, 3, 3, 4, 9), output)
}

func TestMergeRefusesWrongSetOfShards(t *testing.T) {
	_, err := rewrite(`{"t":0,"event":"shard","name":"1/2","clock_skew":0,"shard_count":2}`)
	require.EqualError(t, err, "1.jsonl:1: run has 2 shards, but the number of histories given is 1")

	const login = `{"t":0,"event":"login","identity":"bob","incarnation":1}`
	_, err = rewrite(login, login)
	require.ErrorIs(t, err, history.ErrNotShards)
	require.ErrorContains(t, err, `2.jsonl:1: histories are not shards of one run: identity "bob" also logs in in 1.jsonl`)
}

// FuzzReader checks that whatever the reader accepts is rewritten to a fixed point.
func FuzzReader(f *testing.F) {
	for line := range strings.Lines(everyKind) {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, input string) {
		first, err := rewrite(input)
		if err != nil {
			return
		}
		second, err := rewrite(first)
		require.NoError(t, err)
		third, err := rewrite(second) // The first pass replaces invalid UTF-8.
		require.NoError(t, err)
		require.Equal(t, second, third)
	})
}

func BenchmarkRead(b *testing.B) {
	line := []byte(`{"t":123456789012,"event":"ring","call":1234567,"identity":2345678,"incarnation":3456789,"version":12}` + "\n")
	reader := history.NewReader("", bytes.NewReader(bytes.Repeat(line, b.N)), new(history.Symbols))
	b.SetBytes(int64(len(line)))
	b.ResetTimer()
	for range b.N {
		if err := reader.Read(new(history.Event)); err != nil {
			b.Fatal(err)
		}
	}
}
