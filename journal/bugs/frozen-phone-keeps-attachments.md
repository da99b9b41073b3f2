# A frozen phone that a call's push continued had two attachments at one portal

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A handset's system froze the process for 5 s or more, and a call's push continued it. For over a minute, a portal then had two attachments with the callee's IP address, and one for every idle phone.
  A phone whose coverage returned with the push did the same.
- **Cause.** The phone treats the end of a freeze as a change of network, and so tells its old portals nothing. Only the attachments of an earlier *process* became [predecessors](../attachment-proofs.md).
- **Fix.** A phone with a push subscription keeps the secrets of its last four closed attachments. They become predecessors during the 64 s after a push or a login.
- **Cost.** Such a phone asks its portals for their neighbors. A dishonest portal can test its earlier address if it has roamed within 164 s before a push, or within 64 s after one. Other roams send no request.
- **Tests.** `TestPushThatContinuesAFrozenPhoneLeavesOnlyItsOwnAttachments`, `TestPushAtTheEndOfAGapLeavesOnlyThePhonesOwnAttachments`, `TestRoamWithoutAPushListsNoNeighbors`.
