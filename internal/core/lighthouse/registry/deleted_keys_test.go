package registry

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
)

// A Go map keeps its deleted keys, which would list the identities that registered after a portal's stop.
func TestNoGoMapHoldsRecentlyRegisteredIdentities(t *testing.T) {
	identityTypes := []reflect.Type{reflect.TypeFor[identity.ID](), reflect.TypeFor[rowIndex]()}
	for _, owner := range []reflect.Type{reflect.TypeFor[usageLog](), reflect.TypeFor[registrar]()} {
		for _, field := range reflect.VisibleFields(owner) {
			if field.Type.Kind() == reflect.Map {
				require.NotContains(t, identityTypes, field.Type.Key(), "%s.%s must be an erasable.Map", owner.Name(), field.Name)
			}
		}
	}
}
