# A simulated phone that had fallen back to another region stayed away throughout a cut

- **Found by** the developers, in [the crisis at full size](../crisis-at-full-size.md). One hang-up between two regional members took 73 s.
- **Symptom.** The callee's login took 17 s, and it answered a call 2 s before the cut. It then heard nothing until it registered 1 s after the repair.
- **Cause.** A phone whose portals do not answer for 10 s moves to another region. A cut then stops its packets, and it looked for a region by one random probe for each handshake.
  With 30 regions, finding its own took from 43 s to over 5 minutes, and over 60 s in 10 of 12 scenarios. Their logins took 13 to 18 s.
  A scenario reproduces this bug, but **that it caused the hang-up of 73 s is only inferred** from those times. The history does not name a phone's portals, and [a later run](../crisis-at-full-size.md#the-full-size-again) with this fix had a similar hang-up of 66 s.
  Only the phones of the simulator and of the tests search in this way. The SDK probes all regions at once, and its test passed without a change. In about 70 runs on a loaded machine it was back in its home after 8 to 36 s. The spread is not traced.
- **Fix.** While no portal answers, every second probe of a regional member goes to the region of its home.
- **Cost.** Such a member abroad needs twice as long to find a third region if its home does not answer either.
- **Tests.** `TestHangupReachesAPhoneThatHasFallenBackToAnotherRegionBeforeACut`, and for the SDK `TestMemberThatHasFallenBackToAnotherRegionReturnsToItsHomeDuringACut`.
