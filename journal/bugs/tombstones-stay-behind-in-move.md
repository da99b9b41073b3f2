# Tombstones did not follow a move of slots

- **Found by** two independent testers, of the lighthouses' state and of the operator's tools (models).
- **Symptom.** After a takeover, a move and a later loss of the target's disks, the displaced device resumed and rang, although all spines had kept their data.
- **Cause.** The spines store tombstones by group, and a move copied only rows and inboxes.
- **Fix.** The source sends all its records before it releases a slot, and the new ones afterward. A restarted source first waits for the spines, and fetches them. The target commits each chunk, so that all its members have the records,
  and answers once a spine has confirmed them. They carry a flag, and have a bound of their own.
- **The same mistake.** The source's clock stayed behind too. If it had been ahead, a login after the target's loss was reverted. The slot's version floor now starts from that clock, and the target announces it to the spines.
- **Options.** A slot in each record would permit an exact copy, but would show a spine that slot. Spines could return the sets of all earlier owners, but a removed group's set would then end with the spines that have it.
- **Cost.** A move takes up to 13 s longer for each 16,384 records, during which the source serves. A group's records can grow from 0.8 to 3.3 MB at each spine. Moves need the new release on both groups.
- **What remains.** A target keeps the latest 49,152 copied records. Moves under an earlier release are not repeated.
- **Tests.** `TestTombstoneFollowsItsSlot`, `TestTombstoneOfATakeoverDuringAMoveFollowsItsSlot`, `TestImportedRecordsEvictNoneOfTheTarget`, `TestLoginAfterAMoveAndALossOfDataStandsIfAllClocksOfTheSourceWereAhead`.
