# What a router process may print and keep

## Crash output

Scenario: a panic must not print a phone's address or an identity. Go prints the panic value and the
arguments of every frame, and an address is passed by value.

| option | result |
| --- | --- |
| `debug.SetTraceback("none")` | No effect: a program can only raise the level that the environment set. |
| `GOTRACEBACK=none` in the service unit | Depends on the operator, and still prints the panic value. |
| `recover` on the event loop | Covers the code that handles phone data, but not out-of-memory, `SIGQUIT` or other goroutines. |
| Move the log to another descriptor and point descriptor 2 at the null device | Covers everything the runtime prints. |

The router does the last two. A panic on the event loop is logged as its type and a list of function
names and lines. Any other fatal error is an exit with status 2 and no message, which is the price.
`debug = true` restores the runtime's output and core dumps and enables pprof, whose goroutine dump has
the same arguments. It is for test networks.

Core dumps are disabled with `RLIMIT_CORE`. `PR_SET_DUMPABLE` is stronger, but it would also stop
`mist audit` from reading the memory of the user's own test routers.

## Logs

The handler enforces the allow-list, so that a careless call site cannot leak: text passes only under
five keys, an error value becomes a constant code, and any other type is redacted. The HTTP servers'
own error logs are discarded, because they begin with the client's address.

## Retired keys

Dropping a `cipher.AEAD` leaves its key schedule in freed heap, and the standard library has no call
to erase it. `Keyring.Replace` zeroes the structure through reflection. Copies that the key derivation
left on a stack or in a hash state are not reached, so erasure from memory is best effort; on disk the
bundle is rewritten with the ratcheted chain.

## Certificate renewal

The first design closed links one at a time after a certificate reload, so that neighbors would not
drop them all together when the old certificate expired. It became unnecessary once the signed view
pinned each neighbor's key: an established link stays as long as the view lists its key, and validity
periods apply to handshakes only. A three-stage authority rotation closes no link.

## Connection floods

Handshakes run in goroutines that share the router's one processor with the event loop, and Go's scheduler has no
priorities. A bound on concurrent handshakes limits memory, but 512 of them at about 0.5 ms each would still delay every
iteration by a quarter of a second. Listeners therefore accept at most 300 connections per second. A flood can then delay
new links and new WebSocket phones, but not the traffic that is already flowing.
