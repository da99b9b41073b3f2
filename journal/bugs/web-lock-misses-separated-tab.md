# The lock and the erasure missed a tab whose storage was deleted

- **Found by** an independent tester of the web phone (a model). A review of the code found the last two symptoms.
- **Symptom.** After a deletion of the site's data, **Lock now** in a new tab left the first tab able to export the identity without the password. An erasure reported success while that tab was frozen.
  A locked tab offered no backup if another had joined since, and a crash of the runtime closed the only copy of the identity.
- **Cause.** The lock travelled only by Web Locks, which the deletion separates. The erasure noticed a frozen tab only by its connection to the database, which the deletion closes.
- **Fix.** The lock also uses a BroadcastChannel, on which an unlocked tab without a storage reports itself. The erasure waits until the service worker has a reply from each page.
  A connection to a new, empty database would also have delayed the erasure, but would leave a trace after a deliberate deletion.
  An unlock that cannot restore the records opens them for a backup, with an offline phone. A session whose runtime has crashed stays open until its restore.
- **Cost.** Any frozen tab of the phone keeps the erasure's last screen waiting, though the records are removed at once. Without an active service worker, the erasure does not notice such a tab.
- **Tests.** `TestLockReachesATabWhoseStorageWasDeleted`, `TestLockWarnsOfATabThatHasNeitherStorageNorPassword`, `TestErasureWaitsForAFrozenTabWhoseStorageWasDeleted`, `TestRuntimeCrashKeepsTheOnlyCopyOfTheIdentity`.
