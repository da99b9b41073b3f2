# A displaced device got pushes after a loss of data

- **Found by** an independent tester of the groups' histories (a model), on real processes.
- **Symptom.** After a forced recovery from an old snapshot, a device that had been displaced since got a push for each call to the identity. It did not ring, and its `Resume` was refused.
- **Cause.** A tombstone hid the old binding from invites and records, but the push client still read its token.
- **Fix.** The lighthouse gives the push client no token of a binding that a tombstone hides.
- **Cost.** One lookup of a tombstone for each request to a gateway.
- **Tests.** `TestLateTombstoneStopsThePushesToARestoredDevice`.
