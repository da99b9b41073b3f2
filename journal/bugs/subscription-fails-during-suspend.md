# SetPushSubscription failed during a Suspend

**Found by** an independent tester of the SDK (a model).

**Symptom.** It returned `ErrNotOnline`, and the next push went to the old endpoint.

**Cause.** It woke only a phone that was already suspended, and its wait for `StateOnline` ended when the suspension completed.

**Fix.** It then wakes the phone.

**Test.** `TestSubscriptionThatIsSetDuringASuspendGetsTheNextPush` in `client`.
