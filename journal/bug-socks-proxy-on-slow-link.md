# Behind a SOCKS proxy, a phone never logged in above a round trip of 3 s

**Found by** an independent tester of the clients (a model).

**Symptom.** The phone stayed `unreachable` at a round trip of 3.2 s. A wrong password, port or scheme in `HTTPS_PROXY` gave the same error, which did not name the proxy.

**Cause.** The timeouts of a WebSocket and of a search counted one round trip for a proxy, but SOCKS takes up to three. The error of a dial was discarded.

**Fix.** A SOCKS or `https://` proxy adds three of the longest round trips to both timeouts. `ErrUnreachable` ends with the last failure of the proxy.
That text comes from a fixed list and has no part of the URL, because a password without percent-encoding parses as the host or port. The SIP gateway's
TURN errors, which named that host, use the same list.

**Cost.** Behind such a proxy, each failing search but the first lasts 10.5 s longer. A browser hides its proxy, and keeps the earlier timeouts.

**Still open.** At 3.2 s through microsocks, the connection now opens, but is unreliable. Of 13 logins, 9 took 66 to 135 s, and 4 had not finished after 120 s.
Some calls then took 50 s or failed. The phone's WebSockets closed again and again, without a TCP timeout. The cause is not known, and no test shows it. At 2 s, all calls connected.

**Tests.** `TestSearchSucceedsThroughASOCKSProxyOnTheSlowestLink` and `TestFailedSearchNamesTheProxyErrorWithoutThePassword` in `transport`,
and `TestErrorOmitsAPasswordThatParsesAsTheHostOfTheProxy` in `turnclient`.
