# Open: a phone that is killed during its wake loses the call

- **Found by** a review of the exemptions of `lost-call` (a model). A load test of real processes shows it too, when a phone is cut off as soon as `Resume` returns.
- **Symptom.** A push starts the application, which is killed before the held invite arrives. No further push followed, even while the caller waited. Unless the
  application started again within the hold time, the call neither rang nor was shown as missed.
- **Cause.** [The second push](bug-killed-phone-loses-call.md) needed a mark from the phone, which can send that only once it has the invite.
- **Why the checks miss it.** `lost-call` exempts a kill within 1 s of the acknowledgment, and the explorer wakes the phone itself.
- **Fix, from the wake's commit on.** A member that still holds the invite 29 s after the commit requests the second push. Phones of 569f4cb send no verdicts, so it does so only
  if the last suspension listed its invites. The notice of the suspension tells the other members. The hold time stays, because the phone may have forgotten an older attempt.
- **A fault of the first version.** An ignored caller's long invite caused two pushes: its fragments counted as pending, so the phone never dismissed it.
- **Cost.** A running phone gets a needless push if its verdict and its dismissal are both lost.
- **Still open.** A phone that is killed before it registers looks like one whose push is still on its way. Repeating the push would give every slow wake two.
  No second push follows either in the last 29 s of the hold time, or if no running member has seen the phone suspend.
- **Tests.** `TestPhoneKilledBeforeTheHeldInviteArrivesShowsTheCall` and `TestIgnoredLongInviteCausesOnePush`. `TestPhoneKilledBeforeItsWakeRegistersShowsTheCall` is expected to fail.
