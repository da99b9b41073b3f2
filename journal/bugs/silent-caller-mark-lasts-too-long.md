# A silent caller's mark lasted for up to 16 s

- **Found by** an independent reviewer (a model), who compared dumps and scenarios with those of 8bd45e4d. That release had 5.9 s and 12 to 13 s.
- **Symptom.** A portal showed the callee of a silent waking caller for 9.1 s on loopback, and 10.1 s on a wide-area path. If all grants were lost, a suspending callee sent its last frame after 11 to 16 s.
- **Cause.** The acknowledgment of the report carried a repair policy, which the portal held for 3 s. The leader withheld its reply to a suspension or a fetch until it erased the claimed attempt, after 11 s,
  although it grants nothing after 6.5 s. The phone repeated its claim for 9.5 s for no purpose either.
- **Fix.** An acknowledgment has a policy only while the phone expects frames. No request waits for a claim that can get no grant, and the phone pauses its claim after 6.5 s and a round trip.
  In real dumps of 9 callees with round trips up to 600 ms, the last mark was at 3.2 to 7.5 s, and had been at 8.8 to 10.5 s.
  With lost grants, in virtual time, the last frame leaves after 6.0 to 7.2 s on a short path, and 7.7 to 10.1 s on a wide-area one (16 runs each).
- **Cost.** A callee that has no grant and suspends gives up after 6.5 s of its caller's silence, not 11 s. A caller with a ringback is silent for 10 s, so a gap of 6.5 to 10 s that starts between the claim and its grant now ends that call as missed.
  A callee that stays awake still rings.
- **Tests.** Those of `silent_caller_state_test.go`, and `TestSuspensionWithAPausedClaimDoesNotAskASilentCaller`.
