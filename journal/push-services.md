# Talking to push services

## Problem

At b33afc4 the gateway passed each message to a Web Push library. A silently dropped HTTP/2 connection stopped all pushes for 940 s.
Every 4xx was treated alike, so a subscription that was gone was pushed for ever. Each push signed a VAPID token, although Apple
asks for at most one an hour. ntfy kept the times of 12 hours of calls for anyone with the endpoint.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| The library | RFC 8291 and the token from the standard library, checked against the RFC's example | webpush-go signs inside its only send function, so a token cannot be reused. |
| A dead connection | A ping after 3 s of silence, with 2 s to answer. HTTP/1.1 closes its idle connections after a timeout. | Only reacting to a timeout would cost the first call after each drop its ring. |
| The scope of `Retry-After` | One endpoint, as in RFC 8030, section 8.4 | A pause for the whole service would let the callers of one phone stop all pushes. |
| `Retry-After` on a server error | At most 5 s | Obeying it in full made one 503 with `Retry-After: 120` cost a call and its redial, although the next request would have succeeded. |
| `TTL` | 2 minutes, the longest attempt | A longer one would announce missed calls sooner, but iOS presents a late VoIP push as a ring. The next wake fetches those calls. |
| 401 and 403 | The attempt fails, and the token stays. | Treating them as gone would erase every called phone's token when a gateway's clock is wrong. |
| ntfy's cache | `Cache: no` on every request | Leaving it to the operator fails on a public server. |

`Cache: no` has a price: ntfy then delivers only to a handset that is connected at that moment. On a local ntfy 2.21.0
with its defaults, a request with the header reached a subscriber and a later poll returned nothing. Without it, the poll returned the message. Nothing here has run against a public service.

## Capacity

The limit of 1,024 requests in flight allowed 5,000 pushes a second to a service that takes 200 ms. It is now 8,192.

With that many in flight, from a cold start, to a service in the same process that allows 100 streams per connection, the sender
alone reached 17,400 and 19,900 pushes a second on 6 CPUs, with no failure. That is about 0.3 ms of CPU each, the service's share
included. A third of it is the P-256 key and exchange that RFC 8291 requires for every message.

I had expected the limit of 128 connections to bound the handshakes of a cold start. It bounds only those in progress, and they took
11% of that run's CPU time. At the design load they made the calls of the first half second late, so dials are now paced (`design-load.md`).

At that load, six gateways on separate machines used 5.6 cores for 7,700 pushes a second. They were not saturated, and also merged repeated requests.
