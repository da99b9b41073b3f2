# One identity's takeovers stalled its group

- **Found by** an independent tester of the lighthouses' state (a model).
- **Symptom.** After 900 takeovers on two devices, within the quota, each request for that identity blocked the leader, and the group had up to 40 elections in 20 s. After 22 minutes its records would have evicted all other [tombstones](displaced-device-restores-itself.md).
- **Cause.** Every event of a device stayed as a record, and each lookup decrypted all of them.
- **Fix.** A device has one record. A lighthouse sends the next one together with the removal of the previous one, because a spine cannot order them. A lookup that meets several, from an earlier release or a move, removes all but the latest.
  An identity can also make up new devices. Each member therefore remembers the latest 16 of each identity, and gives the records of earlier ones week zero. Those stay while there is room, and are evicted first.
- **Options.** If the record that arrives last won, a lagging member could replace a displacement by an earlier return. An index derived from the identity alone would let a spine test whether a known member has changed devices.
- **Cost.** A spine sees how many records belong to identities with over 16 devices. A member's memory links an identity's hash to up to 16 records. That list ends with the process, so each restart lets an identity evict 16 more.
- **Tests.** `TestAlternatingDevicesKeepOneRecordEach`, `TestOneIdentityEvictsNoMoreThanItsShare`, `TestFirstLookupRemovesAccumulatedRecords`.
