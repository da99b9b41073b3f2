# A lighthouse with an outdated revocation list served revoked members

**Found by** a review of the journal and the documents (a model).

**Symptom.** Until a lighthouse had the list that its view names, it served the revoked members beyond the view's newest 1,000.
That affected one that started without the list, and every lighthouse when a new view dropped a revocation before the list arrived.

**Cause.** Only enrollments and renewals compared the list's version with the view's.

**Fix.** A running lighthouse keeps the revocations of earlier views until its list has them. One that starts without a sufficient list is not ready, and
refuses registrations and invites. Connected calls continue. A list is sufficient if it has the view's oldest revocation, since only older ones are omitted.
A view that omits only expired revocations says so, and needs no list.

**Rejected.** Comparing versions for every request. All lighthouses would stop serving between the submission of a topology and that of its list.

**Second fix.** A running lighthouse still served the members that none of its views had listed: after more than 1,000 revocations in one publication, or while it was
cut off. The first fix had replaced the test of that case by one that restarts the lighthouse, and a reviewer (a model) restored it. A lighthouse now counts
the revocations of the last view that it knew completely. If a view omits more than that, it waits for the list as after a start.

**Cost.** A new lighthouse serves only after it has downloaded the list. If the list was never submitted, one that restarts waits for it.
A topology with over 1,000 new revocations that is submitted before its list stops registrations and new calls until the list arrives. `publish` says so.

**Tests.** `TestLighthouseThatStartsWithoutTheRevocationListAdmitsNobody`, `TestRunningLighthouseWithoutTheRevocationListAdmitsNoRegistration` and
`TestRevocationOutlastsItsViewUntilTheListArrives`.

**Third fix.** An independent tester (a model) published twice and followed the second output, which named no list: all logins and new calls stopped.
The warning compared with the last signed topology, which may never have been submitted. Every publication that omits unexpired revocations now warns,
and its last lines give the order. `TestEveryPublicationThatOmitsRevocationsNamesTheListFirst` shows it. The cost of the wrong order remains.
