# A restored snapshot of the issuer's disk made spent codes valid

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** After a block-level snapshot was restored without `issuer recover`, a second identity redeemed a spent code.
  If the database and its marker were both lost, the issuer started with an empty roster and only logged a warning.
- **Cause.** All evidence of later transactions was on the restored disk.
- **Fix.** Each transaction that spends or cancels codes adds a checkpoint to the database: a sequence number and a random token. Replies to requests and
  pings carry the latest, and lighthouses store it and present it in their pings. The issuer stops at one that its database lacks, and every command refuses
  the file until `issuer recover`. A tag keeps a seized lighthouse from forging a checkpoint.
- **Rejected.** Comparing transaction numbers. Every start and command raises that of a restored file, so it catches up.
- **Cost.** An issuer that starts with codes redeems none until 8 s after the first ping. Phones repeat their requests.
- **Still open.** No other machine knows of a cancellation until the issuer has run for one round of pings, so a snapshot restored before then undoes it.
  The same holds if no lighthouse that knows the checkpoint reaches the issuer in those 8 s: the issuer then stops at that lighthouse's first ping.
- **A weak test.** The first version took its snapshot before any checkpoint, so it passed even if a redemption added none. Without the wait of 8 s it still passed
  9 of 20 runs, because its ping overtook the second redemption. A review by mutation (a model) found both.
- **Tests.** `TestRestoredDiskSnapshotAcceptsNoSpentCode` and `TestLighthouseRevealsALostCancellationAndLostFiles` in `internal/app/issuer`, and
  `TestIssuerStopsAfterItsDiskSnapshotIsRestored` in `test/operations`. `TestSnapshotRestoredAfterAnOfflineCancellationAcceptsNoCode` is expected to fail.
