# The checker took the push of a query for a lost call

- **Found by** the developers, in a run of a ninth of the crisis with a cut. It had one `lost-call` in 650,000 attempts.
- **Symptom.** The callee had been awake in a call with a peer abroad since before the cut. Another member's attempt to it began 0.9 s before the repair, and ended as `unavailable`.
  The push service accepted a push for the callee 0.3 s after the repair, and no report followed.
- **Cause.** That attempt could not cross the cut, and an awake callee is pushed only 1 s after an invite has arrived. The peer's queries also request pushes, and the seventh was due then.
  The history names every waiting attempt for a push, so the checker took it for proof that the refused one had reached its leader. This is inferred from the times, because a push does not show its cause.
- **Fix.** A push proves nothing about refused attempts while a peer has a reason to query its recipient.
- **Cost.** The checker misses a real loss of a refused attempt in that state. The deterministic simulation sees every commit, and does not.
- **Tests.** `push-of-a-query-meets-a-refused-attempt.jsonl` failed before. Five variants of it must still fail: without the cut, with a short or an old one, after the peer has left, and with an attempt that was not refused.
- **The first fix was too wide.** An independent tester (a model) showed that it excused a loss if the callee died minutes after the push, or an hour after a cut of 1 s.
  A second reader showed that a dead peer still counted as a source of queries, and that a killed callee did not count as silent. Both are fixed, with a history each.
- **Three more errors,** found by second readers. The rule excused a loss although a cut kept every query from the callee's home. It took a regional member without `caller_region` for one outside its
  region. It also took a phone's last kill for the end of its call, so a second kill hid a loss or caused a false report. Each has a history that the earlier checker judged wrongly.
- **The rule also missed a callee that has only answered.** [The crisis at full size](../crisis-at-full-size.md) had two `lost-call` violations that fit this case. **That they were false is only inferred.** Each pushed phone had lost power 2 s after it had dialed another.
  Its callee then answers, and its queries request pushes 30 and 50 s later. Both phones had exactly two pushes, 20 s apart, of which the first came 35 and 37 s after their taps. One push of each met no attempt at all.
  The other met an attempt that had been refused while its caller woke. The events of those callees were not kept, so nothing proves that they answered, and the run was not repeated. A history records no answer, so a call that has rung now counts until its callee leaves it.
  `push-of-an-answered-callees-query-meets-a-refused-attempt.jsonl` failed before, and two variants must still fail. `TestAnsweredCalleePushesACallerThatHasLostPower` shows the pushes.
- **That rule was too wide too.** An independent tester (a model) showed that it excused a loss during a ring that nobody answered. A ring that ends as `timeout` no longer counts, unless its caller has timed out too, whose TIMEOUT also ends an answered call.
  The two `lost-call.refused-during-*` histories passed before. The full-size run's two violations cannot be checked against this rule, because the callees' events are gone.

An independent tester (a model) showed that the exception is still too wide in one case. If an unanswered ring times out at both sides, and a cut falls into it, the checker excuses a refused and unreported call to its dead caller.
