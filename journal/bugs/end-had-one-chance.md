# The end of a call was sent once, or refused as a new call

- **Found by** runs at full size (253 late hang-ups), a reviewer (a model) and the explorer's seed 3117047.
- **Symptom.** A hang-up that was lost for 4 s below the peer's lighthouse arrived up to 50 s late, and after over 60 s if a probe was lost too. Under overload, a CANCEL or a hang-up by identity could be refused.
  The callee of an anonymous call stayed in it for good if the caller timed out while the callee's binding was lost.
- **Cause.** The leader sent an end record once. Admission tested for a new call before it tested for an end. A caller discarded its CANCEL at the receipt, which an emptied group also sends. A full outbox also evicted restored hang-ups first.
- **Fix.** An end by identity has the priority of an admitted call and a reserve in the callee's limit, and needs no room for an attempt or in the log's queue.
  A caller that would answer no query keeps its CANCEL for 15 minutes.
- **Privacy.** The phone still sends only four copies by identity, because its peer could otherwise prolong them by flooding itself.
- **Still open.** The leader still sends an end record once. Repetitions after 8, 16 and 32 s were tried, and [marked a silent callee](late-frames-mark-callee.md).
- **Tests.** `TestEndByIdentityIsNotRefusedAsANewCall`,
  `TestTimeoutThatMeetsALostBindingArrivesAfterItsRestoration`, `TestFullOutboxKeepsARestoredHangupBeforeARejection`.
