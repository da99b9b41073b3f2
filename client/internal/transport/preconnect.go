package transport

import (
	"context"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// preconnection is a WebSocket that opens before the phone exists.
type preconnection struct {
	// done is closed once connection or err is set.
	done       chan struct{}
	connection *webSocketConnection
	err        error
}

// preconnections maps a portal's URL to a *preconnection that no Sockets have taken. It belongs to the process, because it
// precedes the profile.
var preconnections sync.Map

// Preconnect opens WebSockets to a random pair of portalURLs, which must be those of one region, for the next search to use. In a
// browser, the start of the SDK takes as long as their three round trips. They close unless a search takes them within timing.SearchTimeout.
func Preconnect(portalURLs []string) {
	dialer := new(Sockets)
	for _, index := range crypt.NewRandom().Perm(len(portalURLs))[:min(portalsPerRound, len(portalURLs))] {
		portalURL, opening := portalURLs[index], &preconnection{done: make(chan struct{})}
		if _, exists := preconnections.LoadOrStore(portalURL, opening); exists {
			continue
		}
		go func() {
			opening.connection, opening.err = dialer.dialWebSocket(context.Background(), &topology.PortalEntry{WebSocketURL: portalURL})
			close(opening.done)
		}()
		time.AfterFunc(timing.SearchTimeout, func() {
			if preconnections.CompareAndDelete(portalURL, opening) {
				opening.discard()
			}
		})
	}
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
