# A lagging portal paused a visitor's hang-up after a repair

- **Found by** a probe of the overflow after a repair (a model), in which about 3 of 4,000 phones paused for 30 s after two transmissions of a hang-up.
- **Cause.** A region's portals learn of a repair one by one. After the first notice, a packet of the other portal still reported the cut, so the next transmission backed off for `timing.CutRetryInterval`.
  The next status ended the cut again. One portal had kept working, so the phone then resumed only the messages for other homes. For a global member with a global peer, that was none.
- **Fix.** A phone that is not at home resumes the messages for all peers, because the cut has stopped all of them. The probes of a call had the same fault.
- **Cost.** Such a phone repeats a message whenever its two portals' statuses alternate, and that has no bound. Each alternation starts a new round, so while the portals lastingly disagree, a hang-up without a receipt never times out.
  A reviewer (a model) counted 1,250 frames in 10 minutes. Before the fix that took a peer of another home, and a peer of the same home cost 5 to 18 frames. After an ordinary repair it is 4 to 8 frames.
  A limit on the rounds was not tried, because the hang-up must still leave at the real repair. It is a [known issue](../../docs/known-issues.md#overload).
- **What remains.** If the lagging portal's status is the last to arrive and its notice is lost, the phone waits for its next keepalive or transmission.
- **Tests.** `TestVisitorResumesItsMessagesAfterTheStatusOfALaggingPortal`.
