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
- **Second fix.** `cancel` returned before any other machine knew of it, and with the service stopped none ever learned. It now waits until a ping presents its
  checkpoint. If the issuer's address is free, it answers the pings itself, and serves no request. `TestDiskSnapshotDoesNotUndoACancellation` in
  `test/operations` failed before, with the service running and stopped. The command takes up to 32 s, during which a stopped service cannot start.
- **Rejected.** Failing without a confirmation. Lighthouses of 569f4cb give none, and a refusal would leave the code valid also without a restore.
- **Third fix.** A lighthouse saved its checkpoint only every 3 s. An independent tester of the operator's tools (a model) killed all three just after a
  redemption, restored the snapshot, and redeemed the code again. The lighthouse now saves a reply's checkpoint before the phone gets that reply, which costs one
  synced write outside the event loop. If that write fails, it logs the error and still passes the reply on.
- **Fourth fix.** A reviewer (a model) refuted the claim that nothing helps if the lighthouse with the checkpoint is down. For up to 8 s after a redemption only
  one lighthouse had it, so the loss of that one together with the issuer sufficed. The issuer now withholds the certificate for 8 s, in which every running
  lighthouse pings, and answers a later retransmission. `TestRestoredDiskSnapshotIsFoundWithoutTheLighthouseOfTheRedemption` failed before.
  Each redemption takes at least 8 s longer and about six requests, so a portal that watches a phone can tell it from a login sooner. Renewals do not wait.
- **Still open.** If no lighthouse confirms in 32 s, `cancel` warns, and a snapshot that is restored before the next round of pings undoes it. No fix is possible:
  every machine is then in the state that it would have without the command, in which the code must work. The reviewer found no way around that. An exit
  code of 1 would leave the code just as valid, and break scripts that cancel offline. A marker outside the disk, as in `/run`, does not outlast the reboot.
- **Fifth fix.** A spent code worked if the issuer, in its first 8 s, heard only lighthouses that had missed the redemption. A ping now states its sender and the
  number of lighthouses. A certificate and `cancel` wait until half of them present the checkpoint, and a starting issuer waits for more than half. Each ping
  is judged by its own count, so a seized lighthouse can waive the quorum, but cannot stop redemptions.
  `TestRestoredDiskSnapshotThatNoReachableLighthouseRevealsAcceptsNoSpentCode` and `TestRedemptionIsAnsweredOnceHalfOfTheLighthousesHoldItsCheckpoint` fail without it.
- **Its cost and limits.** No code is redeemed without those quorums, and a redemption can take 16 s while a push gateway is down.
- **Sixth fix.** A ping of 569f4cb waived both quorums, and a lighthouse that had lost `issuer.checkpoint` counted at a start. The database now records, for
  each channel key, that more than half have presented a checkpoint. From then on a ping of 569f4cb never counts, and one without a checkpoint only when all
  lighthouses have pinged. `TestLighthouseWithoutItsCheckpointCountsOnlyWhenAllHavePinged` and `TestLegacyPingDoesNotWaiveAnEstablishedQuorum` failed before.
  An issuer that starts beside one replaced and one stopped lighthouse of three waits for the latter. A return to 569f4cb must include the issuer.
- **Faults of the fifth fix.** An independent tester of fixes (a model) found three with real processes.
  - With one of two groups down, a `cancel` beside a stopped service gave no lighthouse its checkpoint, so a snapshot undid it. The reply to a ping whose own
    checkpoint the database includes now needs no majority (`TestOfflineCancellationIsConfirmedByHalfOfTheLighthouses`).
  - An issuer that restarted then redeemed nothing, and did not say why. It must wait, since the other half alone may know of a redemption. It now logs that, and
    its replies report it (`TestPingReportsAnIssuerThatAwaitsItsQuorum`).
  - Two groups that were added while the issuer was down formed a majority without any checkpoint. The sixth fix covers that (`TestAddedLighthousesAreNoStartingQuorum`),
    except for a snapshot as early as the next item describes, which that tester had taken.
- **Seventh fix.** A snapshot from before that record looks like a new network, so a majority without checkpoints started the issuer, and a spent code worked.
  A lighthouse without a checkpoint now always counts only when all have pinged, unless all stored codes are those of other channel keys.
  `TestSnapshotFromBeforeTheFirstQuorumAcceptsNoSpentCode` failed before.
- **Its cost.** An issuer that starts with codes before its first quorum, as after the upgrade from 569f4cb, waits for every lighthouse once, and so does the
  confirmation of a `cancel` (`TestIssuerWithCodesButNoFirstQuorumRedeemsWhileALighthouseIsDown`, expected to fail). It sees the same pings as the restored
  issuer of that test, so no rule can separate them. A new network's issuer starts without codes, and does not wait.
- **Also open.** Before that record, a ping of 569f4cb still waives the wait, since the issuer could otherwise redeem nothing beside that release
  (`TestSnapshotFromBeforeTheFirstQuorumAcceptsNoSpentCodeBesideALegacyLighthouse`, expected to fail). Nothing can reveal any snapshot if every lighthouse that held a later checkpoint has lost it.
- **A weak test.** The first version took its snapshot before any checkpoint, so it passed even if a redemption added none. Without the wait of 8 s it still passed
  9 of 20 runs, because its ping overtook the second redemption. A review by mutation (a model) found both.
- **Tests.** `TestRestoredDiskSnapshotAcceptsNoSpentCode` and `TestLighthouseRevealsALostCancellationAndLostFiles` in `internal/app/issuer`, and
  `TestIssuerStopsAfterItsDiskSnapshotIsRestored` in `test/operations`. `TestSnapshotRestoredAfterAnOfflineCancellationAcceptsNoCode` is expected to fail.
- **Regressions.** Testers of the quorum (models) found that a restarted issuer redeemed nothing while a lighthouse was down of a group that was added during its stop,
  and that an issuer beside one stopped lighthouse and one of 569f4cb redeemed nothing without a report.
- **Eighth fix.** The database records a *starting set*: a majority of the lighthouses that has presented checkpoints. Each confirmation needs one of its members,
  or all lighthouses, so a start needs only that set. Before a larger set replaces it, a member must hold a new checkpoint, which reveals every snapshot with the old set.
  The issuer also reports `no_quorum` when too few lighthouses run to confirm a redemption, and its log names the unmet requirement, the counts, and a lighthouse of an earlier release.
  `TestRestartedIssuerDoesNotWaitForAddedLighthouses` and `TestIssuerReportsThatALegacyLighthouseConfirmsNoRedemption` failed before.
  `TestStartingSetRevealsEveryAnsweredRedemptionOfAnAddedGroup` fails if a confirmation needs no member, or a replacement no checkpoint.
- **Its cost.** If the whole old set stops within about 10 s after the first pings of added lighthouses, redemptions wait for one of its members, and that is reported.
- **Open: one of two groups is down.** A restarted issuer redeems nothing (`TestRestartedIssuerRedeemsWhileOneOfTwoGroupsIsDown`, expected to fail). Either group alone confirms
  redemptions, so the absent one may hold the only evidence of one, and the issuer would then see exactly the same. Confirming by more than half would instead stop a running issuer in each such outage.
  A reviewer (a model) found that this holds only if the issuer has not run during the outage, as in that test. Otherwise it could replace the starting set with the
  running group, by the same checkpoint as for a larger set. Redemptions would then stop if the groups swapped roles without an overlap.
- **Attempt, undone.** The issuer replaced the starting set in that way whenever exactly half of the lighthouses ran. After 30 s of an outage, a restarted issuer then
  redeemed with the running group, which it does not without the change. In 24 simulated combinations of snapshot time and running groups, no restored issuer redeemed after an answered redemption.
  But `TestEitherGroupConfirmsRedemptionsAfterAnAddition` failed: after a swap without an overlap, the running issuer redeemed nothing. The change thus trades one outage for another.
  The package's other tests were unaffected, and `TestRestartedIssuerRedeemsWhileOneOfTwoGroupsIsDown` still failed. Real processes were not run.

[Code rows](../code-rows.md) have since replaced the mechanism that this entry describes.
