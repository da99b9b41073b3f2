# A later fragment used up an attempt's only push

- **Found by** an independent tester of sleeping phones (a model), with real routers and a caller's outage of 2 to 3 s.
- **Symptom.** A later fragment of a long invite arrived first and woke the callee, which could open nothing and suspended again. The first fragment caused no
  push, so the call never rang. If it arrived while the phone was awake, the call rang, and a second push followed after 100 s.
- **Cause.** Any held fragment started the push, and a verdict matched a held invite only by its first fragment.
- **Fix.** A held invite keeps the call's prefix from any fragment. Until it has the first, it causes no push of any kind, no member adopts a push for it, a wake does not
  complete its push, and it does not suppress the redelivery after a roam. The first fragment then replaces its header, and resets its release.
- **Cost.** None in the protocol. A member of an earlier release still pushes for any fragment.
- **Tests.** `TestAnyOrderOfFragmentsCausesOnePushAndRings` runs every order of three fragments with seeded delays, wakes and crashes. It,
  `TestVerdictErasesAHeldInviteWithoutItsFirstFragment` and `TestInviteWithoutItsFirstFragmentCausesNoPush` fail without the fix.
