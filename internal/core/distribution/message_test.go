package distribution

import (
	"testing"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/codectest"
)

func TestUnknownOptionsAreSkipped(t *testing.T) {
	chunk := message{Type: typeChunk, Version: 2, Data: []byte{0xff}}
	codectest.RequireSkipsOptions(t, chunk, chunk.encode(), func(m *message, payload []byte) bool {
		return IsMessage(&node.Frame{Class: wire.ClassControl, Payload: payload}) && m.parse(payload)
	})
}
