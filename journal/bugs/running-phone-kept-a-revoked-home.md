# A running phone kept using a home that its new file revoked

- **Found by** an independent tester of the directory (a model).
- **Symptom.** The phone stayed `online`, and calls through the revoked lighthouses connected.
- **Cause.** Only a start removed the keys of a directory that a revocation had ended. An installation kept the binding and the attachments.
- **Fix.** Every change of the files or the directory applies all revocations. A phone that loses its keys detaches, and logs in again as after a start.
- **Cost.** Its calls end, and its peers learn that only from its next login or their timeouts. A logout in progress fails.
- **Tests.** `TestRunningPhoneDropsTheKeysThatANewFileRevokes`, `TestNoPhoneThatKnowsOfARevocationLogsInAtTheRevokedHome`, `TestRunningPhoneReturnsAfterTheFileOfARevocation`.
