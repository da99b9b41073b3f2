# A phone that was killed during its wake lost the call

- **Found by** a review of the exemptions of `lost-call` (a model). A load test of real processes shows it too, when a phone is cut off as soon as `Resume` returns.
- **Symptom.** A push starts the application, which is killed before the held invite arrives. No further push followed, even while the caller waited. Unless the
  application started again within the hold time, the call neither rang nor was shown as missed.
- **Cause.** [The second push](killed-phone-loses-call.md) needed a mark from the phone, which can send that only once it has the invite.
- **Why the checks miss it.** `lost-call` exempts a kill within 1 s of the acknowledgment, and the explorer wakes the phone itself.
- **Fix, from the wake's commit on.** A member that still holds the invite 29 s after the commit requests the second push. Phones of 569f4cb send no verdicts, so it does so only
  if the last suspension listed its invites. The notice of the suspension tells the other members. The hold time stays, because the phone may have forgotten an older attempt.
- **A fault of the first version.** An ignored caller's long invite caused two pushes: its fragments counted as pending, so the phone never dismissed it.
- **Cost.** A running phone gets a needless push if its verdict and its dismissal are both lost.
- **Fix, before the commit.** A phone that is killed before it registers looks like one whose push is still on its way, so an early repetition would give every slow wake two.
  The *final push* therefore comes 20 s before the invite expires: if the phone has not registered since the first push, or has left the invite undecided for 29 s.
- **Fix, if no running member has seen the suspension.** Every registration says that the phone sends verdicts (optional field 0xA0), and the leader tells the group.
  At first that notice also ended the retries of a failed push (`TestInterruptedWakeDoesNotEndTheRetriesOfAFailedPush`).
- **Fix, in the last 44.5 s of the hold time.** The wake counts as a query, so the invite stays for 44.5 s more. That needs an attempt whose first transmission arrived during
  the suspension, because the phone cannot have shown and forgotten it.
- **Cost.** A phone that does not wake within 100 s gets two pushes for a call, and so does one whose dismissal is lost just before it suspends.
  `TestAttemptCausesOnePushAcrossANewDirectory`, whose phone never wakes, now requires one push until then and two in the end. A registration has 2 more bytes,
  and one notice for each held invite.
- **Rejected.** A longer hold for every invite would need call IDs in the profile for longer.
- **Limits.** Each push can be followed by another kill, and the final one leaves 20 s. The hold is not extended for a phone that had not suspended, or if the member
  that received the first transmission has lost the invite. A member that has only a copy from after the first push requests no final push before a registration.
- **Why kills at every push have no fix.** A phone that is killed before it sends anything equals one that never wakes, for which the pushes and the hold time must end.
  `TestPhoneKilledAtEveryPushShowsTheCallAtItsNextStart` is expected to fail.
- **Tests.** `TestPhoneKilledBeforeTheHeldInviteArrivesShowsTheCall`, `TestIgnoredLongInviteCausesOnePush`, `TestPhoneKilledBeforeItsWakeRegistersShowsTheCall`,
  `TestPhoneThatNeverWakesGetsTwoPushes`, `TestPhoneKilledDuringAWakeShowsTheCallIfNoMemberSawItSuspend`, `TestPhoneKilledDuringAWakeAtTheEndOfTheHoldTimeShowsTheCall`.
