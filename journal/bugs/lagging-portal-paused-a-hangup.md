# A lagging portal paused a visitor's hang-up after a repair

- **Found by** a probe of the overflow after a repair (a model), in which about 3 of 4,000 phones paused for 30 s after two transmissions of a hang-up.
- **Cause.** A region's portals learn of a repair one by one. After the first notice, a packet of the other portal still reported the cut, so the next transmission backed off for `timing.CutRetryInterval`.
  The next status ended the cut again. One portal had kept working, so the phone then resumed only the messages for other homes. For a global member with a global peer, that was none.
- **Fix.** A phone that is not at home resumes the messages for all peers, because the cut has stopped all of them. The probes of a call had the same fault.
- **Cost.** Such a phone repeats a message once more whenever its two portals' statuses alternate, as a member at home already does.
- **What remains.** If the lagging portal's status is the last to arrive and its notice is lost, the phone waits for its next keepalive or transmission.
- **Tests.** `TestVisitorResumesItsMessagesAfterTheStatusOfALaggingPortal`.
