# The web phone did not notice that the browser had deleted its identity

- **Found by** an independent tester of field failures (a model).
- **Symptom.** An open page kept ringing after the deletion of its storage, and needed a new invitation after a reload. By its documentation, Safari also deletes the storage of a site that is unused for 7 days.
- **Cause.** Nothing listened for the database's event `close`, and the page ignored a refusal of persistent storage.
- **Fix.** The page keeps its session, also while it is hidden, and offers to store it again under the same key. It does not do so by itself, because a user may have cleared the data before a search of the device.
  It asks for persistent storage at each start, and after a refusal asks for a backup.
- **Cost.** A closed page still loses its identity, which no script can prevent. Nothing has run in Safari.
- **Tests.** `TestDeletedStorageIsRestoredOnlyOnRequest`, `TestEvictableStorageAsksForABackup`.
