# A wait for the directory made a superseded device ring

**Found by** an independent tester of recent fixes (a model). No release had it.

**Symptom.** A callee got an offer with an unlisted relay, lost coverage and was paused. It rang after another device's `Login` had returned.

**Cause.** The first fix for [removed candidates](new-relay-candidate-removed.md) queued the ring for up to 5 s while it asked a portal for the directory.
The fence covers only the deadline of the invite's frame, which the core had checked before that wait.

**Fix.** The wait and its request are reverted. A call reaches `Incoming` in the step that accepts its invite, and the content of a description causes no request to a portal.

**Rejected.** Checking the deadline again after the wait would drop a call whose caller already has a ringback.

**Cost.** The older bug was partly open again, until a later fix put the wait before the verdict.

**Test.** `TestUnlistedRelayDoesNotDelayTheRing` in `client`.
