# A missed call was shown after its caller was blocked

- **Found by** an independent tester of recent fixes (a model), with the SDK.
- **Symptom.** [A caller with a new signer](callee-lacks-new-signer.md) was killed during its attempt. The callee blocked it 70 s later, and showed its missed call 32 s after that.
- **Cause.** The phone screened a missed call when it scheduled the report, and again only after a deferral. The report can follow up to two minutes later.
- **Fix.** Every report is screened again. A caller who is now ignored or rejected is not shown. A deferral or a full queue does not undo the earlier verdict. The frames are the same in all cases.
- **Cost.** One more call of `ScreenCall` per missed call.
- **Test.** `TestMissedCallIsScreenedAgainAtItsReport`.
