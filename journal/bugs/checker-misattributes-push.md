# The checker took the push of an ended attempt as proof of another

**Found by** an independent tester of the core (a model): a login storm had five `lost-call` violations.

**Cause.** A push names no attempt. The simulator lists those that still wait, and the checker concluded that a lighthouse had held one of them.
In each of the five, another attempt to that callee had ended before the push, and was shown as missed after it. That one was therefore held.
Four had ended as `busy` after one admitted transmission, and the history has no other push for them. In the fifth, the push came
26 s after the wake for the other attempt, when its second push was due. Nothing shows that the listed attempts ever reached the callee's lighthouses.

**Fix.** Such a push no longer counts as proof. It still does if the ended attempt was not shown after it, or if another push can be that attempt's.

**Rejected.** Listing ended attempts in the history would let any `busy` attempt excuse a push, also one that no lighthouse saw.

**Limit.** If a held attempt is lost together with one of the two pushes, the history cannot show it, as with any lost push.

**Tests.** Two valid histories `*push-of-an-ended-attempt` and four invalid ones `lost-call.ended-attempt-*` in `internal/lab/checker/testdata`.

**Second fix.** An independent tester (a model) wrote two histories in which the ended attempt excused a push that it cannot have caused. The push must now have been
requested, by its `delay`, after that attempt's start. A repeated push must have been requested when the attempt's second or final push was due.
The histories are `lost-call.push-requested-before-ended-attempt` and `lost-call.push-long-after-second-was-due`.
