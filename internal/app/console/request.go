package console

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
)

// request is one command. It is also the format of a line of JSON input.
type request struct {
	Command string `json:"command"`
	// ID is returned in the reply.
	ID json.RawMessage `json:"id"`
	// Call, if set, selects a call other than the newest.
	Call int `json:"call"`

	// Peer is the name of a contact or an address.
	Peer        string  `json:"peer"`
	Name        string  `json:"name"`
	Address     string  `json:"address"`
	Description *string `json:"description"`
	Withhold    bool    `json:"withhold"`
	Timeout     string  `json:"timeout"`
	Policy      string  `json:"policy"`
	Region      string  `json:"region"`
	Link        string  `json:"link"`
	Endpoint    string  `json:"endpoint"`
	PublicKey   string  `json:"p256dh"`
	AuthSecret  string  `json:"auth"`

	// resolvedPeer, if set, is named in the reply.
	resolvedPeer client.Address
	// handleSuccess, if set, runs on the session's goroutine after the part that waits for the network.
	handleSuccess func()
}

// parseLine returns a nil request for an empty line.
func (s *session) parseLine(line string) (*request, error) {
	switch trimmed := strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")); {
	case trimmed == "":
		return nil, nil
	case s.IsJSON:
		return parseJSON(trimmed)
	default:
		return parseText(trimmed)
	}
}

// runLine refuses the command with lineErr, if that is not nil.
func (s *session) runLine(ctx context.Context, line string, lineErr error) {
	request, err := s.parseLine(line)
	if request == nil {
		return
	}
	if lineErr != nil {
		err = lineErr
	} else if len(line) > maxLineSize {
		err = fmt.Errorf("line is longer than the limit of %d bytes", maxLineSize)
	}
	if err == nil {
		err = s.runRequest(ctx, request)
	}
	if !errors.Is(err, errPending) {
		s.reportCalls()
		s.emitReply(request, err)
	}
}

func (s *session) runRequest(ctx context.Context, request *request) error {
	command, err := findCommand(request.Command)
	if err != nil {
		return err
	}
	return command.run(s, ctx, request)
}

func parseJSON(line string) (*request, error) {
	decoded := new(request)
	if !strings.HasPrefix(line, "{") {
		return decoded, errors.New(`expected one JSON object per line, such as {"command":"help"}`)
	}
	decoder := json.NewDecoder(strings.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(decoded); err != nil {
		return decoded, fmt.Errorf("invalid command: %w", err)
	}
	if decoder.InputOffset() != int64(len(line)) {
		return decoded, errors.New("invalid command: text follows the JSON object")
	}
	return decoded, checkFields(decoded.Command, line)
}

// commandFields lists the JSON fields of each command, besides "command" and "id".
var commandFields = map[string][]string{
	"call":     {"peer", "withhold", "description", "timeout"},
	"answer":   {"call", "description"},
	"reject":   {"call"},
	"cancel":   {"call"},
	"hangup":   {"call"},
	"update":   {"call", "description"},
	"callback": {"peer"},
	"sign-in":  {"peer"},
	"add":      {"name", "address"},
	"remove":   {"name"},
	"block":    {"peer"},
	"unblock":  {"peer"},
	"withheld": {"policy"},
	"callers":  {"policy"},
	"roam":     {"region"},
	"suspend":  {"endpoint", "p256dh", "auth"},

	"add-portals": {"link"},
}

// checkFields refuses a value in another command's field. The command would otherwise act on its default, such as
// the last caller.
func checkFields(commandName, line string) error {
	if _, err := findCommand(commandName); err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal([]byte(line), &fields); err != nil {
		return fmt.Errorf("invalid command: %w", err)
	}
	expected := append([]string{"command", "id"}, commandFields[commandName]...)
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		isZero := slices.Contains([]string{"null", `""`, "0", "false"}, string(fields[name]))
		if !isZero && !slices.Contains(expected, strings.ToLower(name)) {
			return fmt.Errorf("%s has no field %s; its fields are %s", commandName, safetext.Quote(name), strings.Join(expected, ", "))
		}
	}
	return nil
}

func parseText(line string) (*request, error) {
	name, arguments := cutWord(line)
	parsed := &request{Command: strings.ToLower(name)}
	command, err := findCommand(parsed.Command)
	if err != nil {
		return parsed, err
	}
	if command.parseArguments != nil {
		command.parseArguments(parsed, arguments)
	} else if arguments != "" {
		return parsed, fmt.Errorf("%s takes no argument, but got %s", command.Name, safetext.Quote(arguments))
	}
	return parsed, nil
}

func cutWord(text string) (word, rest string) {
	if index := strings.IndexFunc(text, unicode.IsSpace); index >= 0 {
		return text[:index], strings.TrimSpace(text[index:])
	}
	return text, ""
}

func parsePeer(request *request, arguments string) { request.Peer = arguments }

func parsePolicy(request *request, arguments string) { request.Policy = arguments }

func parseDescription(request *request, arguments string) {
	if arguments != "" {
		request.Description = &arguments
	}
}

func parseCall(request *request, arguments string) {
	for word := range strings.FieldsSeq(arguments) {
		if word == "--withhold" {
			request.Withhold = true
		} else {
			request.Peer = strings.TrimSpace(request.Peer + " " + word)
		}
	}
}

// parseContact splits "NAME ADDRESS" where the address starts, because both may hold spaces. Without an
// address prefix, the last word is reported as a bad address.
func parseContact(request *request, arguments string) {
	words := strings.Fields(arguments)
	index := max(len(words)-1, 0)
	for candidate, word := range words {
		if strings.HasPrefix(strings.ToLower(word), "mist1") {
			index = candidate
		}
	}
	request.Name, request.Address = strings.Join(words[:index], " "), strings.Join(words[index:], "")
}
