# A woken phone reported a call as missed while its caller waited

- **Found by** an independent tester of the promises under load (a model), in 1 of 517 and 1 of 452 wakes, during moves of slots with failing lighthouses.
- **Symptom.** The phone did not ring, and reported `missed`. The caller got `gone`.
- **Wrong guess.** The move. A thousand random schedules of a move, a wake and three faults did not reproduce it. Both histories had an election just after the wake,
  which a member won that had been paused or down when the invite was sent.
- **Cause.** That member had a copy of a refresh, and no first fragment. Its attempt was therefore known and not live. For a pending record a fetch waits in that state. For the
  requester's own claim it returned the record, which the phone then released.
- **A second cause.** Only the leader that had committed a wake knew that the wake had a claim. Its successor confirmed the phone's suspension, and the attempt neither rang nor got a push.
- **Fix.** One rule covers every record that may ring at the requester. A suspension names its nonce, so the leader reads the claim from the committed record, and `wakeIncarnation` is gone.
- **Cost.** 8 bytes in a suspension. An application that has not acknowledged a ring suspends up to 6.5 s after that caller's last transmission, now also without a wake.
- **Test.** `TestClaimOfAWakeRingsAfterAnElectionOfAMemberWithoutTheInvite`. Three of its four cases failed.
