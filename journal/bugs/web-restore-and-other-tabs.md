# Another tab defeated the restore of a deleted web phone

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** After a deletion of all site data, a second tab made the restore fail for good. After a restore, a second tab started a second phone. **Lock now** in another tab destroyed the only copy of the identity.
- **Cause.** Chromium's Web Locks belong to the deleted storage bucket. A later tab gets another set, so it takes the lock unasked and writes its own token, and an earlier page can never join that set. Locking closed the session without regard to the loss.
- **Fix.** A restore replaces any storage that has no membership from another tab, and otherwise says why it cannot. All pages then reload, as does one that finds its storage empty. They wait for a service worker and for the end of a call.
  A locked page keeps the records in memory, encrypted under the password, and unlocking stores them.
- **Cost.** A phone with a password asks for it after the reload.
- **Tests.** `TestRestoreAfterADeletionOfAllSiteData`, `TestLockInAnotherTabKeepsTheOnlyCopyOfTheIdentity`, `TestPageThatSleptDuringADeletionSharesItsLocks`, `TestPageThatNeverHadTheDeletedStorageSharesItsLocks`, `TestStorageThatTheBrowserHasOnlyClosedIsRestored`.
