# A spent code worked again after an upgrade from an outdated snapshot

- **Found by** an independent tester of the operators' tools (a model), who refuted the reason for which this had been listed as a limit.
- **Symptom.** The issuer of 42c8ca2a refused a restored snapshot of its disk. After an upgrade it accepted that snapshot, and a second identity redeemed a spent code.
- **Cause.** The conversion deleted the database's history of checkpoints, and the lighthouses no longer presented their `issuer.checkpoint`.
- **Fix.** The database keeps its history, and a lighthouse sends the file's checkpoint in its pings. One that the history lacks stops the issuer. The hash of the old codes is proposed only after every group has had a leader for one period of pings.
  A majority of the lighthouses has then pinged, and at least half of them hold each checkpoint.
- **Cost.** After that upgrade, no code is redeemed until all global groups have run for 8 s. A database that 8bd45e4d has converted has no history, and gets no check.
- **Tests.** `TestCheckpointOfALighthouseRefutesASnapshotAtTheUpgrade`, `TestKnownAndForgedCheckpointsDoNotStopTheUpgrade`, `FuzzParseCheckpointFile`.
