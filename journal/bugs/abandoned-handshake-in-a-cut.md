# A wake in a cut left an abandoned handshake at a portal

- **Found by** the developers, by running a new scenario with other seeds.
- **Symptom.** On a link with a round trip of 1.5 s, a portal still had an unregistered attachment of a phone 10 s after its wake, with about a third of the seeds.
- **Cause.** A phone ended its abandoned handshakes only after its registration had committed, and nothing commits during a cut.
- **Fix.** A confirmed proof of an attachment ends them too. It shows that the link works, and no abandoned request is restored after a lease.
- **Cost.** A slow wake sends those few packets before its commit instead of after it.
- **Test.** `TestWakeInACutLeavesNoUnregisteredAttachment`, and `TestWakeInACutEndsItsAbandonedHandshakes`, which fails with every seed without the fix.
