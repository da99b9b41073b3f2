package console

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFieldOfAnotherCommandIsAnError(t *testing.T) {
	for line, expected := range map[string]string{
		`{"command":"block","address":"mist1"}`: `block has no field "address"`,
		`{"command":"block","name":"Mallory"}`:  `block has no field "name"`,
		`{"command":"block","call":1}`:          `block has no field "call"`,
		`{"command":"hangup","peer":"Mallory"}`: `hangup has no field "peer"`,
	} {
		_, err := parseJSON(line)
		require.ErrorContains(t, err, expected)
	}
	_, err := parseJSON(`{"command":"block","id":1,"peer":"Mallory","address":null,"name":"","call":0}`)
	require.NoError(t, err)
}
