# A suspension just after a call caused a push for that call

- **Found by** an independent tester of the promises under load (a model), in 6 of 6 trials.
- **Symptom.** A phone rejected a call, suspended within 1.5 s of the invite, and got a push.
- **Cause.** At a suspension each member holds the invites that it has just delivered, because they may have crossed it. That included those which had rung.
- **Fix.** The suspension names the last four invites on which the phone has decided, and the notice passes them to all members. The list of received invites would not do: it includes an invite
  whose screening is deferred, and that needs the push. Nor would the verdict, which may reach another member than the one that delivered the invite.
- **Cost.** The optional field `0xA9` adds 18 bytes to every suspension. A fifth call within those 1.5 s still causes a push.
- **A first version** marked entries of the received list. That list is full after 16 calls, and empty after a renewal of the tenure.
- **Tests.** `TestSuspensionJustAfterARingCausesNoPush`, and for the converse `TestSuspensionJustAfterADeferredScreeningShowsTheCall`.
