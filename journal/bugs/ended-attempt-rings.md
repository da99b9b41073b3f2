# An ended attempt rang at a later wake

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** After a lost CANCEL, a sleeping phone rang for the ended attempt at its next wake, and the live caller got `busy`.
- **Cause.** The phone took a held invite as proof that its caller still waited.
- **Fix.** A lighthouse that postpones an invite's deadline marks it as stale. The phone then queries the caller, and shows a missed call if
  nothing arrives. An invite with 1 s of lifetime left keeps its deadline and rings like a frame in flight, which spares most wakes the round trip.
  With less than 2.5 s a stale copy follows it: on wide-area links and full CPUs, 8 of about 36,000 pushes were for a call that was then lost.
  The deterministic roll call no longer repeats an attempt after `busy`.
- **Cost.** Up to one round trip between the phones. It applies only after a push of more than about 5 s. The test of the ringback's delay
  keeps its limit of 1.4 s, and bounds that round trip separately. Members copy up to one transmission a second to each other. Phones of 569f4cb ignore the mark, and
  its lighthouses do not set it, so the bug lasts until both are upgraded.
- **Failed attempt.** Requiring 1.5 s of lifetime made the invite stale after a push of 3 s. Judging the timeout by the
  report's own age, which is up to 4 s too high, showed a live call as missed. So did a wait of 2 s for the report if the caller's link was slow, and a wait of 4 s
  if the caller had an outage at the wake, which a tester found. The phone now asks for 4 s, and waits for 20 s.
- **Test.** `TestEndedAttemptDoesNotRingAtALaterWake`, `TestStaleInviteRingsIfItsCallerStillWaits`, `TestStaleInviteRingsIfItsCallerHasASlowLink`,
  `TestStaleInviteRingsAfterAnOutageOfItsCaller`.
