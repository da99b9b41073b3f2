# Open: a phone that is killed during its wake loses the call

- **Found by** a review of the exemptions of `lost-call` (a model). A load test of real processes shows it too, when a phone is cut off as soon as `Resume` returns.
- **Symptom.** A push starts the application, which is killed before the held invite arrives. No further push follows, even while the caller waits. Unless the
  application starts again within the hold time, the call neither rings nor is shown as missed.
- **Cause.** [The second push](bug-killed-phone-loses-call.md) needs a mark from the phone, which can send that only once it has the invite.
- **Why the checks miss it.** `lost-call` exempts a kill within 1 s of the acknowledgment, and the explorer wakes the phone itself.
- **No complete fix.** A phone that is killed before it registers looks like one whose push is still on its way. Repeating the push would give every slow wake two.
- **Not tried.** After the wake's commit, a lighthouse could send the second push whenever no verdict follows. It must know that the phone sends verdicts, which
  those of 569f4cb do not. A field in the registration would change its uniform length, so the binding would have to remember that the suspension listed its invites.
- **Test.** `TestPhoneKilledBeforeTheHeldInviteArrivesShowsTheCall`, expected to fail.
