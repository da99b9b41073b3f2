package workload

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxDuration bounds every duration, so that sums and exponential draws cannot overflow.
const maxDuration = 30 * 24 * time.Hour

// table reads typed values from one decoded TOML table. A getter that finds a bad value records the
// error and returns a zero value, so that a schema reads as a list of keys.
type table struct {
	// prefix is the table's path, ready to be joined with a key.
	prefix    string
	values    map[string]any
	knownKeys []string
	// errors is shared by all tables of a file.
	errors *[]error
}

func (t *table) addError(key, format string, arguments ...any) {
	*t.errors = append(*t.errors, fmt.Errorf("key %q: %s", t.prefix+key, fmt.Sprintf(format, arguments...)))
}

// requireKeys records an error for each of keys that is absent.
func (t *table) requireKeys(keys ...string) {
	for _, key := range keys {
		if _, isPresent := t.values[key]; !isPresent {
			t.addError(key, "is required")
		}
	}
}

// rejectUnknownKeys records an error for each key that no getter asked for.
func (t *table) rejectUnknownKeys() {
	for _, key := range slices.Sorted(maps.Keys(t.values)) {
		if !slices.Contains(t.knownKeys, key) {
			t.addError(key, "is unknown; the keys here are %s", strings.Join(t.knownKeys, ", "))
		}
	}
}

// getValue returns the value of key, or false if it is absent or not of type T.
func getValue[T any](t *table, key, expected string) (T, bool) {
	if !slices.Contains(t.knownKeys, key) {
		t.knownKeys = append(t.knownKeys, key)
	}
	untyped, isPresent := t.values[key]
	value, hasType := untyped.(T)
	if isPresent && !hasType {
		t.addError(key, "must be %s, got %s", expected, formatValue(untyped))
	}
	return value, hasType
}

func formatValue(value any) string {
	switch value := value.(type) {
	case string:
		return fmt.Sprintf("%q", value)
	case map[string]any:
		return "a table"
	case []any:
		return "an array"
	default:
		return fmt.Sprint(value)
	}
}

func (t *table) getInteger(key string, fallback, minimum, maximum int64) int64 {
	value, isPresent := getValue[int64](t, key, "an integer")
	if !isPresent {
		return fallback
	}
	if value < minimum || value > maximum {
		t.addError(key, "must be from %d to %d, got %d", minimum, maximum, value)
		return fallback
	}
	return value
}

func (t *table) getCount(key string, fallback, minimum, maximum int) int {
	return int(t.getInteger(key, int64(fallback), int64(minimum), int64(maximum)))
}

func (t *table) getNumber(key string, fallback, maximum float64) float64 {
	if integer, isInteger := t.values[key].(int64); isInteger {
		t.values[key] = float64(integer)
	}
	value, isPresent := getValue[float64](t, key, "a number")
	if !isPresent {
		return fallback
	}
	if value >= 0 && value <= maximum { // False for NaN.
		return value
	}
	t.addError(key, "must be from 0 to %.0f, got %v", maximum, value)
	return fallback
}

func (t *table) getShare(key string, fallback float64) float64 { return t.getNumber(key, fallback, 1) }

func (t *table) getDuration(key string, fallback, minimum, maximum time.Duration) time.Duration {
	const expected = `a quoted duration with a unit, such as "250ms" or "30s"`
	text, isPresent := getValue[string](t, key, expected)
	if !isPresent {
		return fallback
	}
	value, err := time.ParseDuration(strings.TrimSpace(text))
	switch {
	case err != nil:
		t.addError(key, "must be %s, got %q", expected, text)
	case value < minimum || value > maximum:
		t.addError(key, "must be from %v to %v, got %q", minimum, maximum, text)
	default:
		return value
	}
	return fallback
}

func (t *table) getChoice(key, fallback string, choices ...string) string {
	expected := "one of " + strings.Join(choices, ", ")
	value, isPresent := getValue[string](t, key, expected)
	if !isPresent {
		return fallback
	}
	if !slices.Contains(choices, value) {
		t.addError(key, "must be %s, got %q", expected, value)
		return fallback
	}
	return value
}

// readArray applies read to each element of the array under key, which may be absent. Errors number the
// elements from 1.
func readArray[T any](t *table, key string, minLength, maxLength int, read func(t *table, key string) T) (results []T) {
	elements, isPresent := getValue[[]any](t, key, "an array")
	if isPresent && len(elements) < minLength {
		t.addError(key, "has %d elements, and needs at least %d", len(elements), minLength)
	} else if len(elements) > maxLength {
		t.addError(key, "has %d elements, and takes at most %d", len(elements), maxLength)
	}
	for index, element := range elements {
		name := fmt.Sprintf("%s[%d]", key, index+1)
		results = append(results, read(&table{prefix: t.prefix, values: map[string]any{name: element}, errors: t.errors}, name))
	}
	return results
}

// readTable applies read to the table under key, which may be absent.
func readTable[T any](t *table, key string, read func(*table) T) T {
	values, _ := getValue[map[string]any](t, key, "a table, written ["+key+"]")
	return readValues(t, key, values, read)
}

// readTables applies read to each element of the array of tables under key. Errors number the
// elements from 1.
func readTables[T any](t *table, key string, read func(*table) T) []T {
	expected := "an array of tables, each written [[" + key + "]]"
	elements, _ := getValue[[]any](t, key, expected)
	var results []T
	for index, element := range elements {
		values, isTable := element.(map[string]any)
		if !isTable {
			t.addError(key, "must be %s", expected)
			return nil
		}
		results = append(results, readValues(t, fmt.Sprintf("%s[%d]", key, index+1), values, read))
	}
	return results
}

func readValues[T any](parent *table, name string, values map[string]any, read func(*table) T) T {
	child := &table{prefix: name + ".", values: values, errors: parent.errors}
	defer child.rejectUnknownKeys()
	return read(child)
}
