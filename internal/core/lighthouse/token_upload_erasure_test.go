package lighthouse

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenUploadsUseNoGoMap(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[tokenUploads]()) {
		require.NotEqual(t, reflect.Map, field.Type.Kind(), "field %s is a Go map, which retains deleted keys", field.Name)
	}
}
