// Package tomlfile decodes the TOML files that users edit. Decoding is strict, and an error names the
// file, the position, the key and the cause.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/vanterra/mist/internal/textfile"
)

// Read decodes the file at path into destination. Omitted keys keep the values in destination.
func Read(path string, destination any) error {
	contents, err := textfile.Read(path)
	if err != nil {
		return err
	}
	var values map[string]any
	if err = toml.Unmarshal(contents, &values); err == nil {
		err = checkTypes("", values, reflect.TypeOf(destination))
	}
	if err == nil {
		err = toml.NewDecoder(bytes.NewReader(contents)).DisallowUnknownFields().Decode(destination)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return describeError(path, &unknown.Errors[0], "unknown key")
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		return describeError(path, invalid, strings.TrimPrefix(invalid.Error(), "toml: "))
	}
	if err != nil {
		return fmt.Errorf("%s: %s", path, strings.TrimPrefix(err.Error(), "toml: "))
	}
	return nil
}

// Write replaces the file at path with the encoding of value.
func Write(path string, value any) error {
	contents, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return textfile.WritePrivate(path, contents)
}

func describeError(path string, err *toml.DecodeError, cause string) error {
	line, column := err.Position()
	if key := strings.Join(err.Key(), "."); key != "" {
		cause = key + ": " + cause
	}
	return fmt.Errorf("%s:%d:%d: %s", path, line, column, cause)
}

// Duration is a time.Duration written as a string with a unit, such as "90s".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf("%q is not a duration with a unit, such as \"90s\" or \"24h\"", text)
	}
	return nil
}
