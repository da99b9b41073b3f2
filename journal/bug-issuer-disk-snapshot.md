# A restored snapshot of the issuer's disk makes spent codes valid (open)

**Found by** a review of the journal and the documents (a model).

**Symptom.** After a block-level snapshot is restored without `issuer recover`, a second identity redeems a spent code.
If the database and its marker are both lost, no code works, but the issuer starts with an empty roster and only logs a warning.

**Cause.** All evidence of later transactions is on the restored disk. No local check can help: the disk equals that of an issuer which was
stopped at the snapshot, or of one that has never run, and those must start.

**Not tried.** A fix needs a witness on other machines. Lighthouses would have to commit the issuer's transaction number before a reply leaves,
and `issuer cancel`, which uses no network, would have to reach them too.

**Test.** `TestRestoredDiskSnapshotAcceptsNoSpentCode` in `internal/app/issuer`, expected to fail.
