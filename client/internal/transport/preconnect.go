package transport

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// preconnection is a WebSocket that a browser opens while the SDK starts, which takes as long as its three round trips.
type preconnection struct {
	// done is closed once connection or err is set.
	done       chan struct{}
	connection *webSocketConnection
	err        error
}

// preconnections maps a portal's URL to a *preconnection that no Sockets have taken. It belongs to the process, because it
// precedes the profile.
var preconnections sync.Map

// addPreconnection gives the result of waitUntilOpen to the next search that probes portalURL. It closes unless one takes it within
// timing.SearchTimeout.
func addPreconnection(portalURL string, waitUntilOpen func() (*webSocketConnection, error)) {
	opening := &preconnection{done: make(chan struct{})}
	go func() {
		opening.connection, opening.err = waitUntilOpen()
		close(opening.done)
	}()
	if replaced, exists := preconnections.Swap(portalURL, opening); exists {
		go replaced.(*preconnection).discard()
	}
	time.AfterFunc(timing.SearchTimeout, func() {
		if preconnections.CompareAndDelete(portalURL, opening) {
			opening.discard()
		}
	})
}

func hasPreconnection(portalURL string) bool {
	_, exists := preconnections.Load(portalURL)
	return exists
}

// takePreconnection returns nil if portalURL has none.
func takePreconnection(portalURL string) *preconnection {
	value, _ := preconnections.LoadAndDelete(portalURL)
	taken, _ := value.(*preconnection)
	return taken
}

func (p *preconnection) waitUntilOpen(ctx context.Context) (*webSocketConnection, error) {
	select {
	case <-p.done:
		return p.connection, p.err
	case <-ctx.Done():
		go p.discard()
		return nil, ctx.Err()
	}
}

func (p *preconnection) discard() {
	<-p.done
	if p.err == nil {
		p.connection.close()
	}
}
