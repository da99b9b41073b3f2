# A softphone that registered during a ring rang twice

- **Found by** an independent tester of field failures (a model).
- **Symptom.** A ringing softphone that registered with a new Call-ID got a CANCEL and a second INVITE for the same attempt.
- **Cause.** The gateway took every new registration for a restart. A softphone that had already rung and given up was rung again too.
- **Fix.** A REGISTER cannot tell a restart from a change of Call-ID, but the softphone can: the gateway retransmits the same INVITE. One that
  still rings absorbs it, and one that has restarted rings. A new INVITE follows only if a restarted softphone refuses the old contact, as baresip does.
  A softphone whose ring has ended gets none. All branches share one Call-ID, so a softphone that the gateway does not recognize can refuse the copy with 482.
- **Cost.** None.
- **Test.** `TestRegistrationDuringRing`.
