# An idle link tested its MTU only once

- **Found by** an independent tester of the routers (a model), by reading.
- **Symptom.** After a change to a narrower route, `mist status` reported nothing, and the link attracted frames until a long one had been lost three times.
- **Cause.** Only a link's start and such losses caused a size probe.
- **Fix.** Each end also sends one every five minutes, on a schedule that no traffic changes. That costs 4 bytes per second.
- **Test.** `TestIdleLinkFindsThatItsPathHasBecomeNarrow`.
