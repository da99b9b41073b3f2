# A long invite that crossed a suspension never rang

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** The first fragments of a 9 KB invite arrived less than 50 ms before the reply to a suspension. `Suspend` succeeded, and the attempt was shown as missed
  while its caller waited: 76 of 80 aimed trials, and 2 of 1,297 random ones.
- **Cause.** An incomplete invite abandons a suspension when its fragments are acknowledged, 50 ms after their arrival. The reply came first, and reported every pending invite as missed.
- **Fix.** The phone sends its pending acknowledgments before it accepts the reply. A caller who is ignored or refused still cannot prevent a suspension.
- **Wrong guess.** The first test passed without the fix, because the simulator's instant push overtook the reply.
- **Test.** `TestLongInviteThatCrossesASuspensionRings`.
