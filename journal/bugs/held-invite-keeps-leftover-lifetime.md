# A held invite kept its leftover lifetime, so the call was lost and `Suspend` blocked

- **Found by** an independent tester of the core (a model), with real routers: 10 of 80 woken phones.
- **Symptom.** The caller's lighthouse group was paused for 2.3 s, and then the callee's for 2.4 s. The push of a short attempt arrived, but the phone showed no call, and
  `Suspend` blocked until the invite expired.
- **Cause.** Each stale release or copy had the lifetime that the frame had left on its arrival. A spine rounds that down to 0.5 s, so with less every release expired.
  The lighthouse withheld the suspension for an invite that could never arrive.
- **Fix.** If under 3.5 s were left, a stale release or copy gets the whole 4.5 s, and the difference is added to its age, also to an age by wall clocks. The frame has spent that time
  on its way, so the age rule's bound on the attempt's start is unchanged. A release that can ring keeps its original deadline.
- **Privacy.** The new lifetime is a function of the old one, so it shows a spine or portal nothing more. Other releases are unchanged.
- **Cost.** Such an invite reaches the highest age of 2 minutes up to 4.5 s sooner after its arrival.
- **Tests.** `TestInviteThatArrivesJustBeforeItsDeadlineIsShownAfterTheWake` fails without the fix. `TestPostponedDeadlineLeavesEnoughLifetimeAndRaisesTheAgeAsMuch` checks the bounds.
