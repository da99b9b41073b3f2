# Abandoned handshakes showed a woken phone's address

- **Found by** an independent tester of privacy (a model), in the dumps of real portals.
- **Symptom.** A radio that needed 400 ms made each wake leave two or four attachments for up to 164 s, so the address with several was the callee's. On a slow link, one lost
  response left an unregistered attachment whose fixed lease dated the call. A lost detach had the same effect.
- **Cause.** A handshake alone gave an attachment a long lease, although the phone might never use it.
- **Fix.** The first lease is 8 s, and [only a data packet extends it](../attachment-proofs.md). A suspension shortens both leases again. A phone also detaches from a portal that it gives up, and at `Close`.
- **Cost.** A wake of over 4 s takes 2 more packets, and each suspension 1 more.
- **Tests.** `TestWakeLeavesNoAbandonedAttachment`, `TestWakeProvesBothAttachmentsDespiteLosses`, `TestLostDetachLeavesNoAttachment`, `TestPhoneWhoseSuspensionIsUnansweredKeepsItsAttachments`,
  `TestCloseDetachesFromBothPortals`, `TestNeitherAnInitiationNorARegistrationProvesAnAttachment`.

The changed random draws exposed another fault in `TestStoppedPortalClockDoesNotExtendACallersDeadline`, which 7 of 200 seeds had shown before. A roaming phone waited out its backoff
after its portal had reported the end of its isolation. It now repeats its request at that report.
