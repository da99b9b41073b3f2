# Retransmissions sustained the overflow after a repair

- **Found by** runs of `country-crisis-ninth-then-cut.toml`.
- **Symptom.** After a cut of 70 s, calls across the border were late or refused for 33 s or more.
- **Cause.** The waiting messages overflowed the uplink. Behind its queue, phones repeated every message, which doubled the load. After 9 to 12 s the links took the queue for a longer route, which hid it from admission, and the relays ended their pacing of logins.
- **Fix.** For 30 s after an outage of all links to a group, a link that overflows and has a queue sends only one of the phones' retransmissions a second. While it overflows, the queue does not become its base. A backlog of the links keeps the pacing from ending early.
  [The journal](../overflow-after-a-repair.md) has the measurements and the other options.
- **Cost.** Hang-ups wait for the calls. With 20% of global homes, 7.7% of the ends of earlier calls came over 16 s after the repair, against 5.3%. Of 4,000 hang-ups in a smaller test, three took 16 to 30 s, against none: their phones made only two transmissions,
  probably because of a portal status from before the repair. The first version also [dropped retransmissions behind another flow's queue](download-delayed-calls-after-an-outage.md).
- **Tests.** `internal/core/link/outage_test.go`, `TestOnlyAQueueWithoutABacklogEndsThePacing`, `TestHangupsThatOverflowTheUplinkAfterARepairYieldAndStillArrive`.
