# A phone that woke only briefly renewed neither its membership nor its push key

**Found by.** An independent tester of the SDK (a model).

**Symptom.** On a slow link, the daily `Resume` and `Suspend` never renewed the membership. After a new push key they succeeded,
but calls caused no push.

**Cause.** `Suspend` discarded the renewal and the download of the directory.

**Fix.** It waits for the download, and then for the renewal. The renewal gets at most 20 s or half of the context's remaining
time, so that an issuer which is down does not keep the phone awake. A call ends the wait.

**Cost.** `Suspend` takes longer after a new directory, and fails if its context ends during the download. While a renewal is
due and the issuer is down, it takes up to 20 s more.

**Tests.** `TestBriefWakeRenewsTheMembership` and `TestBriefWakeFetchesTheNewPushKey` in `test/operations`.
