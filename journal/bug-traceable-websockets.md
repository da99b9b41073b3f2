# Open: a proxy, a browser or a pause keeps the traces of a call

**Found by** a review of the journal and the documents (a model).

**A proxy** keeps byte counts and times in its own sockets, which no process of `mist` can renew. Reconnecting after a call would mark the callee by the
new connection's age. That stays open.

A phone behind a proxy with a public address was not even told. It now is, on Linux: a portal that renews its sockets never negotiates TCP
timestamps, so a connection that has them ends elsewhere. `HTTPS_PROXY` sets `IsTraceable` on every system. A proxy without timestamps is not detected.

**A browser** cannot fix its receive window. I tried to reproduce that trace with a Linux socket that has no options. Since the portal no longer negotiates
window scaling, it advertised 65,535 after 0, 3 and 16 packets of 1,000 bytes, and after 200 in three of four runs. The fourth had 28,068.
No browser and no other system was measured, so a phone in a browser still reports that it is traceable.

**A paused router** cannot erase anything. A second process that kills it after 10 s would not run in a paused machine either, and would turn
each long stall into a crash.

**Tests.** `TestPhoneIsToldOfAnUndeclaredProxy`. `TestSocketOfAProxyDoesNotShowACall` is expected to fail.
