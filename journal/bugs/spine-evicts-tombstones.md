# A seized spine could evict the authentic tombstones

- **Found by** an independent tester of the [tombstones](displaced-device-restores-itself.md) (a model), by reading.
- **Symptom.** After 16,384 forged records, a lighthouse kept no authentic one for up to two weeks.
- **Cause.** All records shared one bounded set, and a lighthouse cannot authenticate a record without its device's ID.
- **A wrong guess** was that a fix needs a key which outlasts the group's disks.
- **Fix.** A lighthouse keeps a separate set for each spine, with the records that no other has sent. These count in lookups, evict only each other, and go back only to that spine.
- **Cost.** Up to 0.8 MB for each such spine. A record that only one spine has returned is no longer copied to the others. Two seized spines can still evict records.
- **Tests.** `TestSpineCannotEvictRecordsOfTheCurrentWeek` fails without the fix. `TestSpineCannotEvictTheRecordsOfAnotherSpine` covers returned records.
