// Command wasm is the SDK for JavaScript. It exchanges the messages of package bridge over a MessagePort, which the
// loader leaves in the global variable that the first argument names.
package main

import (
	"os"
	"syscall/js"

	"github.com/vanterra/mist/client/web/internal/bridge"
)

func main() {
	port := js.Global().Get(os.Args[1])
	js.Global().Delete(os.Args[1])
	server := bridge.New(func(message []byte) { port.Call("postMessage", string(message)) })
	port.Set("onmessage", js.FuncOf(func(_ js.Value, arguments []js.Value) any {
		server.HandleMessage([]byte(arguments[0].Get("data").String()))
		return nil
	}))
	select {}
}
