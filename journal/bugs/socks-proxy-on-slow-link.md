# Behind a SOCKS proxy, a phone never logged in above a round trip of 3 s

**Found by** an independent tester of the clients (a model).

**Symptom.** The phone stayed `unreachable` at a round trip of 3.2 s. A wrong password, port or scheme in `HTTPS_PROXY` gave the same error, which did not name the proxy.

**Cause.** The timeouts of a WebSocket and of a search counted one round trip for a proxy, but SOCKS takes up to three. The error of a dial was discarded.

**Fix.** A SOCKS or `https://` proxy adds three of the longest round trips to both timeouts. `ErrUnreachable` ends with the last failure of the proxy.
That text comes from a fixed list and has no part of the URL, because a password without percent-encoding parses as the host or port. The SIP gateway's
TURN errors, which named that host, use the same list. The first version called a valid URL invalid if a list in `NO_PROXY` excluded every host
(`TestProxyThatNoProxyExcludesIsNotReportedAsInvalid`).

**Cost.** Behind such a proxy, each failing search but the first lasts 10.5 s longer. A browser hides its proxy, and keeps the earlier timeouts.

**Second symptom.** At 3.2 s through microsocks, the connection now opened, but was unreliable. Of 13 logins, 9 took 66 to 135 s, and 4 had not finished after 120 s.
Some calls then took 50 s or failed. At 2 s, all calls connected.

microsocks does not set `TCP_NODELAY`, so it holds the portal's request for a TLS key update until the phone has acknowledged the preceding packet.
The response then takes up to two round trips. The portal takes the phone for [a silent one](silent-websocket-marks-callee.md) after 5 to 8 s, and
discards its keys. The phone reads `bad record MAC`, and needs about 20 s to reconnect. By that arithmetic, the bug starts at a round trip of 2.5 s.

| Four gateways at 3.2 s | `bad record MAC` | Calls that connected |
| --- | --- | --- |
| microsocks | 42 | 7 of 10 |
| microsocks with `TCP_NODELAY` | 0 | 16 of 16 |
| microsocks, and the attempt below | 0 | 16 of 16 |

**Failed attempt.** A connection whose bytes were all acknowledged kept its keys for the full 8 s, and lost them without a new socket. That leaks: an invite that is
sent during the extension and is not acknowledged stays in the socket, beside the callee's address. A longer timeout would break the promise that a call
leaves no trace after 10 s.

**Second fix.** The same extension, but the portal drops the connection's packets during it, so the renewed socket stays empty. The response has 8 s, which covers two of the
longest round trips. The dropped packets are repeated like any lost ones. The table was not measured again.

**Tests.** `TestSearchSucceedsThroughASOCKSProxyOnTheSlowestLink` and `TestFailedSearchNamesTheProxyErrorWithoutThePassword` in `transport`,
and `TestErrorOmitsAPasswordThatParsesAsTheHostOfTheProxy` in `turnclient`. In `phonenet`, `TestConnectionSurvivesAKeyUpdateThatAProxyDelaysByARoundTrip`,
`TestInviteThatIsLostDuringAnOverdueKeyUpdateIsErased` and `TestFrozenPhoneLooksIdleAfterTheKeyUpdateTimeout`.
