package history

import (
	"bufio"
	"encoding/json"
	"io"
	"strconv"
	"strings"

	"github.com/vanterra/mist/internal/config/safetext"
)

// Writer encodes events as JSON Lines. It is not safe for concurrent use.
type Writer struct {
	output     *bufio.Writer
	symbols    *Symbols
	getAddress func(Identity) string
}

// NewWriter returns a Writer that takes the text address of each login from getAddress.
func NewWriter(output io.Writer, symbols *Symbols, getAddress func(Identity) string) *Writer {
	return &Writer{bufio.NewWriterSize(output, 1<<20), symbols, getAddress}
}

// Observe writes event. Events must arrive in time order. Flush reports any error.
func (w *Writer) Observe(event *Event) {
	line := w.symbols.appendFields(w.output.AvailableBuffer(), event)
	if event.Kind == KindLogin {
		line = appendString(append(line, `,"address":`...), w.getAddress(event.Identity))
	}
	_, _ = w.output.Write(append(line, "}\n"...)) // A bufio.Writer keeps its first error.
}

// Flush writes the buffered events and returns the first write error.
func (w *Writer) Flush() error { return w.output.Flush() }

// FormatEvent returns event in JSON, without the address of a login.
func (s *Symbols) FormatEvent(event *Event) string { return string(s.appendFields(nil, event)) + "}" }

// appendFields appends the JSON object for event, without its closing brace.
func (s *Symbols) appendFields(line []byte, event *Event) []byte {
	line = strconv.AppendInt(append(line, `{"t":`...), int64(event.Time), 10)
	line = appendString(append(line, `,"event":`...), event.Kind.String())
	for _, field := range kindFields[event.Kind] {
		if (field == fieldDelay && event.Delay == 0) || (field == fieldCohort && event.Cohort == 0) || (field == fieldDescriptions && event.Descriptions == 0) ||
			(field == fieldDevice && event.Device == 0) || (field.isRegion() && *event.getRegion(field) == 0) {
			continue
		}
		line = append(append(append(line, `,"`...), fieldNames[field]...), `":`...)
		line = s.appendValue(line, field, event)
	}
	return line
}

func (s *Symbols) appendValue(line []byte, field field, event *Event) []byte {
	switch field {
	case fieldName, fieldAction:
		return appendString(line, s.GetNote(event.Note).Name)
	case fieldRouters:
		routers, _ := json.Marshal(append([]string{}, s.GetNote(event.Note).Routers...)) // Strings always encode.
		return append(line, routers...)
	case fieldClockSkew:
		return strconv.AppendInt(line, int64(s.GetNote(event.Note).ClockSkew), 10)
	case fieldShardCount:
		return strconv.AppendInt(line, int64(s.GetNote(event.Note).ShardCount), 10)
	case fieldIdentity, fieldCaller:
		return s.appendIdentity(line, event.Identity)
	case fieldCallee:
		return s.appendIdentity(line, event.Callee)
	case fieldIncarnation:
		return s.appendID(line, event.Incarnation)
	case fieldDevice:
		return s.appendID(line, event.Device)
	case fieldState:
		return appendString(line, event.State.String())
	case fieldDropCount:
		return strconv.AppendUint(line, uint64(event.Count), 10)
	case fieldCall:
		return s.appendID(line, event.Call)
	case fieldVersion:
		return strconv.AppendUint(line, event.Version, 10)
	case fieldDescriptions:
		return strconv.AppendUint(line, uint64(event.Descriptions), 10)
	case fieldCallerRegion, fieldCalleeRegion, fieldCallerHome, fieldCalleeHome, fieldRegion:
		return strconv.AppendUint(line, uint64(*event.getRegion(field)), 10)
	case fieldCalls:
		line = append(line, '[')
		for index, call := range s.GetCalls(event.Calls) {
			if index > 0 {
				line = append(line, ',')
			}
			line = s.appendID(line, call)
		}
		return append(line, ']')
	case fieldDelay, fieldPushDelay:
		return strconv.AppendInt(line, int64(event.Delay), 10)
	case fieldOutcome:
		return appendString(line, event.Outcome.String())
	case fieldCohort:
		return appendString(line, s.FormatCohort(event.Cohort))
	case fieldSide:
		return appendString(line, event.Side.String())
	default:
		return appendString(line, s.FormatReason(event.Reason))
	}
}

// appendString appends text as a JSON string that is safe to show in a terminal.
func appendString(line []byte, text string) []byte {
	needsEscape := func(character rune) bool {
		return character < ' ' || character > '~' || character == '"' || character == '\\'
	}
	if strings.ContainsFunc(text, needsEscape) {
		quoted, _ := json.Marshal(text) // Strings always encode.
		return append(line, safetext.Escape(string(quoted))...)
	}
	return append(append(append(line, '"'), text...), '"')
}
