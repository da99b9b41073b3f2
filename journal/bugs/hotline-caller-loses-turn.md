# Callers lost their turn, or were refused by an empty queue

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** A first caller who returned from 8 s without a network was served last. A member who answered its callback waited 40 s for its operator. Callers who had hung up during a restart filled the queue for 5 minutes.
- **Cause.** The caller dialed a referral that a later one had replaced, which the operator's phone ignores. A join released the reserved operator to an earlier callback. Every stored wait counted toward the limit.
- **Fix.** The hotline withdraws a replaced referral, because a response by the operator would show that its phone is on. A reservation becomes the referral unless an earlier caller is ready. An overdue caller does not count.
- **Cost.** Overdue callers who do return can exceed `--max-waiting`.
- **Tests.** `TestReplacedReferralIsWithdrawn`, `TestCallerWhoReturnsWithAReplacedReferralKeepsItsTurn`, `TestAnsweredCallbackKeepsItsOperatorFromAnEarlierCallback`, `TestOverdueCallersDoNotFillTheQueue`.
