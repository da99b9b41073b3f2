package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fastjson"
)

// maxMagnitude bounds every number, so that the sum of two times cannot overflow.
const maxMagnitude = math.MaxInt64 / 2

// splitter extracts the JSON text of the known fields of a line, without allocating.
type splitter struct {
	parser fastjson.Parser
	// fields is empty for an absent or null field.
	fields [fieldCount][]byte
}

func (s *splitter) splitLine(line []byte) error {
	// The parser alone accepts malformed numbers and escapes.
	value, err := s.parser.ParseBytes(line)
	if err != nil || value.Type() != fastjson.TypeObject || fastjson.ValidateBytes(line) != nil {
		// This reports the cause briefly, where fastjson quotes the input.
		cause := cmp.Or(json.Unmarshal(line, new(any)), errors.New("expected one event between braces"))
		return fmt.Errorf("line is not a JSON object: %w", cause)
	}
	for field := range s.fields {
		s.fields[field] = s.fields[field][:0]
	}
	value.GetObject().Visit(func(key []byte, value *fastjson.Value) {
		for field, name := range &fieldNames {
			if name == string(key) {
				s.fields[field] = value.MarshalTo(s.fields[field][:0])
				if string(s.fields[field]) == "null" {
					s.fields[field] = s.fields[field][:0]
				}
				return
			}
		}
	})
	return nil
}

// decodeEvent overwrites event with the event that has fields.
func (s *Symbols) decodeEvent(fields *[fieldCount][]byte, event *Event) error {
	*event = Event{}
	var note Note
	decodeFields := func(expected ...field) error {
		for _, field := range expected {
			if len(fields[field]) == 0 && field.isOptional() {
				continue
			}
			if len(fields[field]) == 0 {
				return fmt.Errorf("field %q is missing", fieldNames[field])
			}
			if err := s.decodeValue(field, fields[field], event, &note); err != nil {
				return fmt.Errorf("field %q is %.80q: %w", fieldNames[field], bytes.Trim(fields[field], `"`), err)
			}
		}
		return nil
	}
	if err := decodeFields(fieldTime, fieldEvent); err != nil {
		return err
	}
	if err := decodeFields(kindFields[event.Kind]...); err != nil {
		return fmt.Errorf("%s event: %w", event.Kind, err)
	}
	if event.Kind == KindPhase || event.Kind == KindFault || event.Kind == KindShard || event.Kind == KindViolation || event.Kind == KindMeasurements {
		event.Note = s.AddNote(note)
	}
	return nil
}

func (s *Symbols) decodeValue(field field, raw []byte, event *Event, note *Note) (err error) {
	var text []byte
	switch field {
	case fieldTime:
		event.Time, err = decodeInteger[time.Duration](raw, -maxMagnitude)
	case fieldEvent:
		event.Kind, err = decodeEnum[Kind](raw, kindNames)
	case fieldCall:
		event.Call, err = s.decodeID(raw)
	case fieldIncarnation:
		event.Incarnation, err = s.decodeID(raw)
	case fieldDevice:
		event.Device, err = s.decodeID(raw)
	case fieldState:
		event.State, err = decodeEnum[ReportState](raw, reportStateNames)
	case fieldDropCount:
		event.Count, err = decodeUnsigned[uint32](raw)
	case fieldIdentity, fieldCaller:
		event.Identity, err = s.decodeIdentity(raw)
	case fieldCallee:
		event.Callee, err = s.decodeIdentity(raw)
	case fieldVersion:
		event.Version, err = decodeInteger[uint64](raw, 0)
	case fieldSide:
		event.Side, err = decodeEnum[Side](raw, sideNames)
	case fieldOutcome:
		event.Outcome, err = decodeEnum[Outcome](raw, outcomeNames)
	case fieldCalls:
		event.Calls, err = s.decodeCalls(raw)
	case fieldDelay, fieldPushDelay:
		event.Delay, err = decodeInteger[time.Duration](raw, 0)
	case fieldClockSkew:
		note.ClockSkew, err = decodeInteger[time.Duration](raw, 0)
	case fieldShardCount:
		note.ShardCount, err = decodeInteger[int](raw, 0)
	case fieldDescriptions:
		event.Descriptions, err = decodeUnsigned[uint32](raw)
	case fieldCallerRegion, fieldCalleeRegion, fieldCallerHome, fieldCalleeHome, fieldRegion:
		*event.getRegion(field), err = decodeUnsigned[Region](raw)
	case fieldRouters:
		note.Routers = decodeList(raw)
	case fieldReason:
		text, err = decodeString(raw)
		event.Reason = s.InternReason(string(text))
	case fieldCohort:
		text, err = decodeString(raw)
		event.Cohort = s.InternCohort(string(text))
	default:
		text, err = decodeString(raw)
		note.Name = string(text)
	}
	return err
}

// decodeInteger also accepts an integer in floating-point notation, such as 1.5e9.
func decodeInteger[T ~int | ~int64 | ~uint64](raw []byte, minimum int64) (T, error) {
	if number, isNumber := parseDecimal(raw); isNumber && number <= maxMagnitude {
		return T(number), nil
	}
	number, err := strconv.ParseInt(string(raw), 10, 64)
	if err != nil {
		float, err := strconv.ParseFloat(string(raw), 64)
		if err != nil || float != math.Trunc(float) || math.Abs(float) > maxMagnitude {
			return 0, errors.New("expected an unquoted integer")
		}
		number = int64(float)
	}
	if number < minimum || number > maxMagnitude {
		return 0, fmt.Errorf("expected an integer from %d to %d", minimum, maxMagnitude)
	}
	return T(number), nil
}

func decodeUnsigned[T ~uint16 | ~uint32](raw []byte) (T, error) {
	value, err := decodeInteger[uint64](raw, 0)
	if limit := uint64(^T(0)); err == nil && value > limit {
		err = fmt.Errorf("expected an integer from 0 to %d", limit)
	}
	return T(value), err
}

func decodeString(raw []byte) ([]byte, error) {
	if raw[0] != '"' {
		return nil, errors.New("expected a string")
	}
	if bytes.IndexByte(raw, '\\') < 0 {
		return raw[1 : len(raw)-1], nil
	}
	var text string
	err := json.Unmarshal(raw, &text)
	return []byte(text), err
}

func decodeEnum[T ~uint8](raw []byte, names []string) (T, error) {
	text, _ := decodeString(raw) // Any other value matches no name.
	for index, name := range names {
		if name != "" && name == string(text) {
			return T(index), nil
		}
	}
	return 0, fmt.Errorf("expected one of %s", strings.TrimPrefix(strings.Join(names, ", "), ", "))
}

func (s *Symbols) decodeID(raw []byte) (uint64, error) {
	if raw[0] == '-' || ('0' <= raw[0] && raw[0] <= '9') {
		return s.internToken(raw), nil
	}
	text, err := decodeString(raw)
	if err != nil {
		return 0, errors.New("expected a string or an integer")
	}
	return s.internToken(text), nil
}

func (s *Symbols) decodeIdentity(raw []byte) (Identity, error) {
	token, err := s.decodeID(raw)
	return s.internIdentity(token), err
}

func (s *Symbols) decodeCalls(raw []byte) (CallList, error) {
	var elements []json.RawMessage
	if json.Unmarshal(raw, &elements) != nil {
		return CallList{}, errors.New("expected an array of calls")
	}
	calls := make([]uint64, len(elements))
	for index, element := range elements {
		var err error
		calls[index], err = s.decodeID(element)
		if err != nil {
			return CallList{}, err
		}
	}
	return s.AddCalls(calls), nil
}

// decodeList accepts any value, because routers are only displayed.
func decodeList(raw []byte) []string {
	var elements []json.RawMessage
	if json.Unmarshal(raw, &elements) != nil {
		elements = []json.RawMessage{raw}
	}
	list := make([]string, len(elements))
	for index, element := range elements {
		if json.Unmarshal(element, &list[index]) != nil {
			list[index] = string(element)
		}
	}
	return list
}
