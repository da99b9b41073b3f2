# Open: a proxy, a browser or a pause keeps the traces of a call

**Found by** a review of the journal and the documents (a model).

**A proxy** keeps byte counts and times in its own sockets, which no process of `mist` can renew. Reconnecting after a call would mark the callee by the
new connection's age. That stays open.

**Tried: a schedule that calls do not influence.** Phones already replace each connection after a random 2.5 to 5 minutes. To meet the promised 10 s, I set
that to 5 to 10 s. Each figure is from one run on a busy machine.

| Measurement | Result |
| --- | --- |
| CPU time of two portals, with 1,500 phones and 900 calls in 30 s | 22.0 s, against 9.8 s. Every call rang. That is 1 ms for each connection, or 2 CPUs for a portal's 16,000 phones (computed), where handshakes get half of one. |
| Age of a connection at its close, with a round trip of 3.4 s | 22 to 27 s, because its own handshake and its successor's each take about 10 s. So the trace still outlasts 10 s. |
| Idle traffic on that link | 25 KB in 40 s, or 2.2 MB an hour, and the radio never sleeps |

It fails on a slow link, and on fast ones it would overload a full portal, so I did not keep it.

A phone behind a proxy with a public address was not even told. It now is, on Linux: a portal that renews its sockets never negotiates TCP
timestamps, so a connection that has them ends elsewhere. `HTTPS_PROXY` sets `IsTraceable` on every system. A proxy without timestamps is not detected.

**A browser** cannot fix its receive window. I tried to reproduce that trace with a Linux socket that has no options. Since the portal no longer negotiates
window scaling, it advertised 65,535 after 0, 3 and 16 packets of 1,000 bytes, and after 200 in three of four runs. The fourth had 28,068.
Six phones of the SDK without options also showed the same windows for 40 s, whether they were called or not. With a receive buffer of 96 KiB or less,
the trace appears in every run: a 64 KiB buffer advertised 34,000 after segments of 1,000 bytes, and 49,640 after one of 4,000. A page cannot choose its buffer.
No browser and no other system was measured, so a phone in a browser still reports that it is traceable.

**A paused router** cannot erase anything. A second process that kills it after 10 s would not run in a paused machine either, and would turn
each long stall into a crash.

**Tests.** `TestPhoneIsToldOfAnUndeclaredProxy`. `TestSocketOfAProxyDoesNotShowACall`, `TestWindowThatThePhoneCannotFixDoesNotShowACall`
and `TestPausedPortalForgetsACall` are expected to fail.
