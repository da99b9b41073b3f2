# A failed Login displaced another device later

**Found by.** Independent testers of the SDK and of request histories (models).

**Symptom.** `Login` timed out without coverage, on a suspended phone or beside a waiting `Resume`. When coverage returned,
the phone displaced a device that had logged in since, and ended its call.

**Cause.** The SDK and the core each stored the takeover flag. The SDK cleared its own only when no `Resume` waited, and the
core's only after the next successful search for a portal.

**Fix.** The SDK counts the waiting calls of `Login`. When the last returns, it clears both flags in one step, and the core
discards the sealed request.

**Cost.** A request that is already in the network can still commit until its frame expires.

**Tests.** `TestFailedLoginNeverDisplacesALaterOne` in `test/sdk` runs 21 sequences of overlapping operations against a
second device. See also `TestFailedLoginDoesNotRetransmitItsTakeover` in `client`.
