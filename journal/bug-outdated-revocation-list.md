# A lighthouse with an outdated revocation list served revoked members

**Found by** a review of the journal and the documents (a model).

**Symptom.** Until a lighthouse had the list that its view names, it served the revoked members beyond the view's newest 1,000.
That affected one that started without the list, and every lighthouse when a new view dropped a revocation before the list arrived.

**Cause.** Only enrollments and renewals compared the list's version with the view's.

**Fix.** A running lighthouse keeps the revocations of earlier views until its list has them. One that starts without a sufficient list is not ready, and
refuses registrations and invites. Connected calls continue. A list is sufficient if it has the view's oldest revocation, since only older ones are omitted.
A view that omits only expired revocations says so, and needs no list.

**Rejected.** Comparing versions for every request. All lighthouses would stop serving between the submission of a topology and that of its list.
So of more than 1,000 revocations in one publication, the older ones still take effect only when their list is submitted.

**Open.** That remainder, which also affects a lighthouse that was cut off during 1,000 revocations, is what the first test of this bug showed. The fix had replaced that
test by one that restarts the lighthouse. A reviewer (a model) restored it as `TestRunningLighthouseWithoutTheRevocationListAdmitsNoRegistration`, which is expected to fail.

**Cost.** A new lighthouse serves only after it has downloaded the list. If the list was never submitted, one that restarts waits for it.

**Tests.** `TestLighthouseThatStartsWithoutTheRevocationListAdmitsNobody` and `TestRevocationOutlastsItsViewUntilTheListArrives`.
