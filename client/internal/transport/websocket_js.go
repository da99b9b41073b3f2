package transport

import (
	"context"
	"errors"
	"syscall/js"
	"time"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// receiveQueueSize is the counterpart of a UDP socket's buffer, because the host cannot stop reading. Further packets are lost.
	receiveQueueSize = 1024
	// abandonedOpenTimeout replaces timing.WebSocketOpenTimeout for a connection that nobody waits for.
	abandonedOpenTimeout = timing.SearchTimeout / 2
	// Values of a WebSocket's readyState.
	stateConnecting, stateOpen = 0, 1
	// normalClosure is the only standard status that JavaScript accepts.
	normalClosure = 1000
)

var errWebSocketClosed = errors.New("the WebSocket has closed")

// webSocketConnection is a WebSocket of the host, which applies the host's proxy and verifies the certificate. Unlike a
// library's, it can take one that the host has opened before the module started, and it does not link net/http.
type webSocketConnection struct {
	socket         js.Value
	packets        chan []byte
	opened, closed chan struct{}
}

// AdoptWebSocket gives the next search a WebSocket to a portal, which the host has created with access.WebSocketProtocol.
func AdoptWebSocket(socket js.Value) {
	connection := wrapWebSocket(socket)
	addPreconnection(socket.Get("url").String(), func() (*webSocketConnection, error) { return connection.waitUntilOpen(context.Background()) })
}

func (*Sockets) dialWebSocket(ctx context.Context, portal *topology.PortalEntry) (_ *webSocketConnection, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(js.Error) // The host's policy forbids the URL.
		}
	}()
	return wrapWebSocket(js.Global().Get("WebSocket").New(portal.WebSocketURL, access.WebSocketProtocol)).waitUntilOpen(ctx)
}

func wrapWebSocket(socket js.Value) *webSocketConnection {
	c := &webSocketConnection{socket, make(chan []byte, receiveQueueSize), make(chan struct{}), make(chan struct{})}
	switch socket.Get("readyState").Int() {
	case stateConnecting:
	case stateOpen:
		close(c.opened)
	default:
		close(c.closed)
		return c
	}
	var listener js.Func
	listener = js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		switch event := arguments[0]; event.Get("type").String() {
		case "message":
			c.queuePacket(event.Get("data"))
		case "open":
			close(c.opened)
		default:
			close(c.closed)
			listener.Release()
		}
		return nil
	})
	socket.Set("binaryType", "arraybuffer")
	for _, property := range []string{"onopen", "onmessage", "onclose"} {
		socket.Set(property, listener)
	}
	return c
}

func (c *webSocketConnection) queuePacket(data js.Value) {
	if data.Type() != js.TypeObject || data.Get("byteLength").Int() > access.MaxPacketSize {
		c.close()
		return
	}
	array := js.Global().Get("Uint8Array").New(data)
	packet := make([]byte, array.Length())
	js.CopyBytesToGo(packet, array)
	select {
	case c.packets <- packet:
	default:
	}
}

// waitUntilOpen lets a recent connection open before it abandons it, because Chromium delays a page's next WebSockets by seconds
// after many have failed. It aborts an older one, which may be blocked, because Chromium refuses any beyond 255 that are opening.
func (c *webSocketConnection) waitUntilOpen(ctx context.Context) (*webSocketConnection, error) {
	startTime, timeout := time.Now(), time.AfterFunc(timing.WebSocketOpenTimeout, c.close)
	select {
	case <-c.opened:
		timeout.Stop()
		return c, nil
	case <-c.closed:
		return nil, errWebSocketClosed
	case <-ctx.Done():
		timeout.Reset(abandonedOpenTimeout - time.Since(startTime))
		go func() {
			select {
			case <-c.opened:
				c.close()
			case <-c.closed:
			}
		}()
		return nil, ctx.Err()
	}
}

func (c *webSocketConnection) readPacket(ctx context.Context) ([]byte, error) {
	select {
	case packet := <-c.packets:
		return packet, nil
	case <-c.closed:
		if len(c.packets) > 0 {
			return <-c.packets, nil
		}
		return nil, errWebSocketClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *webSocketConnection) writePacket(_ context.Context, packet []byte) {
	if c.socket.Get("readyState").Int() == stateOpen {
		array := js.Global().Get("Uint8Array").New(len(packet))
		js.CopyBytesToJS(array, packet)
		c.socket.Call("send", array)
	}
}

func (c *webSocketConnection) close() { c.socket.Call("close", normalClosure) }
