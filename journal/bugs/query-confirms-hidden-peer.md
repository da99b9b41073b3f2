# A peer could confirm a guess of a withheld caller or of a hotline's operator

- **Found by** an independent tester of privacy (a model). The operator's case was in the threat model.
- **Symptom.** A modified callee sent its call's query to a list of addresses, 24 a second. Only the withheld caller responded in the call's session, and no phone rang or reported anything.
  An earlier caller of a hotline could also reuse its referral to learn whether the operator's phone was on.
- **Cause.** A phone found its calls by their IDs, and its lighthouses their attempts and records, whichever address a message had used. An operator answered its latest referral with BUSY.
- **Fix.** The lighthouses mask the call ID of each message that uses a hidden call's own handle or box; see [hidden-calls.md](../hidden-calls.md). An operator ignores a referral that has rung.
- **Cost.** Lighthouses must be upgraded before phones, because an earlier one drops a withheld call of a later phone. A referral is 16 bytes longer, and needs this version at the hotline, the operator and the caller.
  Each transmission of a referred invite costs one X25519 operation, and has no short refresh.
- **Tests.** `TestQueryConfirmsNoGuessOfAHiddenPeer`, `TestQueryConfirmsNoGuessWhileTheEndIsUndelivered`, `TestInviteWithTheIDOfAHiddenCallRingsAsAnotherCall`, `TestEndRecordByIdentityEndsNoHiddenCall`,
  `TestHandleOfOneCallReachesNoOtherCallOfAHiddenPeer`, `TestPartsOfAReferralConfirmNoGuessOfItsOperator`, `TestEndRecordInTheBoxOfAReferralConfirmsNoGuess`, `TestOnlyTheBoxOfAReferralCancelsItsRing`, `TestReferralRingsOnceAndOnlyWhileItsOperatorIsAvailable`.
