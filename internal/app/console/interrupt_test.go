package console_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// interruptingWriter calls interrupt when the console reports a ringback.
type interruptingWriter struct {
	text      string
	interrupt func()
}

func (w *interruptingWriter) Write(data []byte) (int, error) {
	if w.text += string(data); strings.Contains(w.text, `"event":"ringing"`) {
		w.interrupt()
	}
	return len(data), nil
}

func TestInterruptCancelsAnOutgoingRing(t *testing.T) {
	t.Parallel()
	network := clustertest.Start(t, cluster.Options{})
	for range 8 { // The cancellation by Dial's context races with Close.
		alice, bob := localphonetest.LogIn(t, network, "Alice", client.Options{}), localphonetest.LogIn(t, network, "Bob", client.Options{})
		store, err := contacts.Open(alice.Profile)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(localphonetest.NewContext(t))
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { _ = writer.Close() })
		command := fmt.Sprintf(`{"command":"call","peer":"%s"}`+"\n", bob.GetAddress())
		output := &interruptingWriter{interrupt: cancel}
		config := console.Config{Profile: alice.Profile, Contacts: store, Phone: alice.Phone, IsJSON: true, Output: output}
		require.NoError(t, console.Run(ctx, config, console.NewLineReader(io.MultiReader(strings.NewReader(command), reader))))
		require.Contains(t, output.text, `"reason":"cancelled"`)
	}
}
