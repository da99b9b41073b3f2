# The refusals of a wake's registration marked its attachment during a cut

- **Found by** an independent tester of privacy (a model), in the dumps of real portals.
- **Symptom.** During a cut, the attachment of a woken callee had a repair in 12% of the dumps at 20 kbit/s, and that of an idle phone in 1%.
- **Cause.** The wake repeats its registration every 30 s. The portal repaired the relay's refusal of each, and held the policy of the phone's acknowledgment for 3 s.
  On a long path, the second copy of the registration also created a repair for its delayed acknowledgment.
- **Fix.** A relay that reaches no spine refuses a retransmission, other than an invite, with a best-effort frame. A portal acknowledges a copy at once if the attachment has no repair.
- **Cost.** If such a refusal is lost, the phone waits for its next retransmission. Each of those copies draws an acknowledgment of its own. The fix needs both the relay and the portal.
- **Tests.** `TestRepeatedRegistrationInACutCreatesNoRepair`.
