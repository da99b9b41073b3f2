// Package sim runs a workload against real routers and checks the promises.
//
// Simulated phones run the production phone core, with real cryptography, over real UDP sockets. A few
// workers share the phones: each is one goroutine with one socket and one timer wheel, and generates
// its share of the load from a schedule that does not depend on the routers' responses. A recorder
// merges their events into one history for the checker and the report. The controller, which is the
// goroutine of [Run], takes the workers through the steps of a run and injects the faults.
//
// # Details of the model
//
// Callees and power cuts are selected by the country in which a phone started. The roll call repeats an attempt up to
// 30 times if it ends as busy, or times out while others are refused for overload. A reshard event starts new groups,
// and surplus ones retire but keep running.
//
// A sleeping phone keeps only what the SDK saves. It changes its address at each roam without waking, and a power cut
// makes it log in. A call wakes it through a real mist push-gateway and a simulated push service, which checks each
// request and speaks HTTP/2 over TLS. The cluster gets two of each. A phone without power ignores a message. The
// history attributes each message to the oldest attempt that awaits its ring and has none, or else to all that await
// their ring. Shards tell each other of their attempts through the push services, so without sleeping phones the
// history omits the report of another shard's attempt.
//
// The proxy delays and holds a link's TCP handshake and close, but never loses them.
package sim
