# Without UDP, a phone never logged in above a round trip of 1.8 s

**Found by.** An independent tester of the core (a model).

**Symptom.** `Login` failed with `ErrUnreachable` at round trips of 1.9 to 3.4 s, although every portal answered.

**Cause.** A WebSocket probe takes four round trips, but a search ended after 8 s and the opening of a connection after 10 s.

**Fix.** A search that follows a failed one, or a slow route, lasts 22.7 s, and a connection gets 18 s to open, of which TCP
gets 10 s. The first search stays short, so that `ErrUnreachable` comes as soon as before. UDP is probed at least every 3.2 s.

**Cost.** The first login on such a link loses 10 s to the short search.

**Tests.** `TestWebSocketOnSlowAccessLink` in `client`.
