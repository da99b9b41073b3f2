// Command wasm is the SDK for JavaScript. Its first argument names a global variable, in which the loader leaves "port", a
// MessagePort for the messages of package bridge, and "preconnections", an array to which it adds WebSockets to portals.
package main

import (
	"os"
	"syscall/js"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/client/web/internal/bridge"
)

func main() {
	host := js.Global().Get(os.Args[1])
	js.Global().Delete(os.Args[1])
	port, preconnections := host.Get("port"), host.Get("preconnections")
	server := bridge.New(func(message []byte) { port.Call("postMessage", string(message)) })
	port.Set("onmessage", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		for preconnections.Length() > 0 {
			transport.AdoptWebSocket(preconnections.Call("pop"))
		}
		server.HandleMessage([]byte(arguments[0].Get("data").String()))
		return nil
	}))
	select {}
}
