package planted

import (
	"reflect"
	"sync"
)

var mapsByType sync.Map

// GetMap returns the one Go map of this process that has these types.
func GetMap[Key comparable, Value any]() map[Key]Value {
	found, _ := mapsByType.LoadOrStore(reflect.TypeFor[map[Key]Value](), map[Key]Value{})
	return found.(map[Key]Value)
}
