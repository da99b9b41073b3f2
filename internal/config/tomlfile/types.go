package tomlfile

import (
	"encoding"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// checkTypes compares a generically decoded value with its destination. The decoder alone would take
// the number 3 as an enumeration's value, and names Go types but no key when a type is wrong.
func checkTypes(key string, value any, destination reflect.Type) error {
	if destination.Kind() == reflect.Pointer {
		destination = destination.Elem()
	}
	if actual, expected := describeType(reflect.TypeOf(value)), describeType(destination); actual != expected {
		return fmt.Errorf("%s: is %s, expected %s", key, actual, expected)
	}
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			if err := checkTypes(key, element, destination.Elem()); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			if fieldType, isKnown := findFieldType(destination, name); isKnown {
				if err := checkTypes(strings.TrimPrefix(key+"."+name, "."), value[name], fieldType); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// findFieldType returns the type of the key name in table, which is a map or a struct.
func findFieldType(table reflect.Type, name string) (_ reflect.Type, isKnown bool) {
	if table.Kind() == reflect.Map {
		return table.Elem(), true
	}
	for _, field := range reflect.VisibleFields(table) {
		if tag, _, _ := strings.Cut(field.Tag.Get("toml"), ","); tag != "" && strings.EqualFold(tag, name) {
			return field.Type, true
		}
	}
	return nil, false
}

func describeType(goType reflect.Type) string {
	switch kind := goType.Kind(); {
	case kind == reflect.String || reflect.PointerTo(goType).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return "a string"
	case kind == reflect.Bool:
		return "true or false"
	case kind == reflect.Slice:
		return "an array"
	case kind == reflect.Map || kind == reflect.Struct:
		return "a table"
	case kind == reflect.Float64:
		return "a decimal number"
	default:
		return "an integer"
	}
}
