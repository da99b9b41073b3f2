package audit

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vanterra/mist/internal/protocol/identity"
)

// SecretsFile is the name under which a run leaves its secrets in a cluster's data directory.
const SecretsFile = "audit-secrets.txt"

// secretsHeader is the optional first line of a secrets file, and states its format version. Version 1
// has no times.
const secretsHeader, previousSecretsHeader = "version 2", "version 1"

// Secrets is what the phones of a run know about themselves, and the audit searches for.
type Secrets struct {
	Identities []identity.ID
	// Addresses holds every IP address that a phone has used.
	Addresses []netip.Addr
	// DisplayNames, Descriptions and PushTokens hold whole values, or a random marker that all of them contain.
	DisplayNames, Descriptions, PushTokens []string
	// Departures holds the time of the last packet from those Addresses that are no longer in use.
	Departures map[netip.Addr]time.Time
	// EndTime, unless it is zero, is the departure of all other Addresses.
	EndTime time.Time
}

// AddDeparture adds an address that has sent nothing since departureTime.
func (s *Secrets) AddDeparture(address netip.Addr, departureTime time.Time) {
	if s.Departures == nil {
		s.Departures = make(map[netip.Addr]time.Time)
	}
	s.Addresses, s.Departures[address] = append(s.Addresses, address), departureTime
}

// getAbsence returns how long address has been silent at now, or zero if it is in use.
func (s *Secrets) getAbsence(address netip.Addr, now time.Time) time.Duration {
	return now.Sub(cmp.Or(s.Departures[address], s.EndTime, now))
}

// WriteFile replaces a file that only its owner can read with one secret per line.
func (s *Secrets) WriteFile(path string) error {
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It does nothing after a successful replacement.
	if err := s.write(file); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

func (s *Secrets) write(output io.Writer) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintln(writer, secretsHeader)
	for _, name := range s.DisplayNames {
		fmt.Fprintf(writer, "name %q\n", name)
	}
	for _, description := range s.Descriptions {
		fmt.Fprintf(writer, "description %q\n", description)
	}
	for _, token := range s.PushTokens {
		fmt.Fprintf(writer, "push %q\n", token)
	}
	for _, id := range s.Identities {
		fmt.Fprintln(writer, "identity", id)
	}
	for _, address := range s.Addresses {
		if departureTime, hasDeparted := s.Departures[address]; hasDeparted {
			fmt.Fprintln(writer, "departed", departureTime.UTC().Format(time.RFC3339Nano), address)
		} else {
			fmt.Fprintln(writer, "address", address)
		}
	}
	if !s.EndTime.IsZero() {
		fmt.Fprintln(writer, "ended", s.EndTime.UTC().Format(time.RFC3339Nano))
	}
	return writer.Flush()
}

// ReadSecrets reads a file of lines "identity ADDRESS", "address IP", "departed TIME IP", "ended TIME",
// "push TEXT", "name TEXT" and "description TEXT". TIME follows RFC 3339, and TEXT may be a quoted Go string. Blank
// lines and lines that start with # are ignored.
func ReadSecrets(path string) (*Secrets, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parseSecrets(path, transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
}

func parseSecrets(path string, input io.Reader) (*Secrets, error) {
	secrets, scanner, lineNumber := new(Secrets), bufio.NewScanner(input), 1
	for ; scanner.Scan(); lineNumber++ {
		if err := secrets.parseLine(strings.TrimSpace(scanner.Text())); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("%s:%d: %w", path, lineNumber, err)
	}
	return secrets, nil
}

func (s *Secrets) parseLine(line string) error {
	if line == "" || line == secretsHeader || line == previousSecretsHeader || line[0] == '#' {
		return nil
	}
	key, value := cutField(line)
	switch key {
	case "identity":
		return appendParsed(&s.Identities, identity.ParseID, value)
	case "address":
		return appendParsed(&s.Addresses, netip.ParseAddr, value)
	case "departed":
		timeText, addressText := cutField(value)
		departureTime, err := parseTime(timeText)
		if err != nil {
			return err
		}
		address, err := netip.ParseAddr(addressText)
		s.AddDeparture(address, departureTime)
		return err
	case "ended":
		var err error
		s.EndTime, err = parseTime(value)
		return err
	case "name":
		return appendParsed(&s.DisplayNames, parseText, value)
	case "description":
		return appendParsed(&s.Descriptions, parseText, value)
	case "push":
		return appendParsed(&s.PushTokens, parseText, value)
	case "version":
		return fmt.Errorf("format version %.20q is not supported, expected %q", value, secretsHeader)
	default:
		return fmt.Errorf("line starts with %.40q, expected identity, address, departed, ended, push, name or description", key)
	}
}

// cutField splits text at its first spaces or tabs.
func cutField(text string) (field, rest string) {
	if end := strings.IndexAny(text, " \t"); end >= 0 {
		return text[:end], strings.TrimSpace(text[end:])
	}
	return text, ""
}

func parseTime(text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	parsed = parsed.UTC()
	if err != nil || parsed.Year() < 1970 || parsed.Year() > 9999 {
		return time.Time{}, fmt.Errorf("time %.40q is not like 2027-01-31T09:30:00Z", text)
	}
	return parsed, nil
}

func appendParsed[T any](list *[]T, parse func(string) (T, error), text string) error {
	value, err := parse(text)
	*list = append(*list, value)
	return err
}

func parseText(value string) (string, error) {
	if !strings.HasPrefix(value, `"`) {
		return value, nil
	}
	text, err := strconv.Unquote(value)
	if err != nil {
		return "", errors.New("quoted text has an invalid escape or no closing quote")
	}
	return text, nil
}
