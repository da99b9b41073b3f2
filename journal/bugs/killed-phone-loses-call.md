# A second kill lost the missed call

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** A killed phone that woke late, and was killed again within 2 s, showed nothing: 64 of 11,009 attempts.
- **Cause.** The report waited 2 s in memory for a transmission that could not ring, and the lighthouses had erased the invite.
- **Fix.** An invite that can never ring is reported at once, and `Close` and `Logout` report the pending ones. The lighthouses keep the invite for the next wake.
- **Second symptom.** A suspended phone that wakes late must ask the caller before it rings. If it was killed before the report arrived, and did not wake again
  within the hold time, the call was lost. On wide-area links with twice the load that the CPUs could carry, that took 5 of about 68,000 pushes.
- **Second fix.** The phone marks its query, or its request for further fragments, with the optional field 0xA8. A lighthouse that still holds the invite
  24.5 s later requests a second push, unless the phone has suspended. The woken phone starts a new tenure, so it shows the call as missed and cannot ring.
- **Rejected.** Saving the caller in the profile would record a call there. A second push for every invite without a verdict would reach phones of 569f4cb,
  which send none, after each call.
- **Cost.** The mark has 2 bytes, and tells the lighthouses that the phone waits for a caller. A lost verdict or dismissal after a query causes a needless push.
- **Third symptom.** The call was still lost if the query started in the last 24.5 s of the hold time, because the invite expired before the second push.
  A review found that only the member which received the mark would push, so its crash lost the call too.
- **Third fix.** That member passes the mark to its group, and each keeps the invite for at least 44.5 s more. The phone shows a stale invite as missed up to that
  much beyond 2 minutes, and never rings for it. It needs no longer memory: the query proves that it had not shown the call, and it remembers any later verdict for 127 s.
- **Rejected.** An earlier second push would reach running phones, and would still lose a query in the last seconds.
- **Cost of the third fix.** One notice to each other member. After a late query a lighthouse holds an invite for up to 165 s instead of 120 s.
- **Limits.** The call is lost if the phone is killed before its mark reaches a lighthouse and does not wake again in the hold time, or if the second wake takes over 20 s
  and ends after the hold time. A member that restarts gets no copy of the mark.
- **Tests.** `TestLateWakeOfAKilledPhoneShowsTheCallBeforeASecondKill`, `TestPhoneKilledWhileItQueriesTheCallerShowsTheCall`,
  `TestPhoneThatCompletesItsQueryGetsNoSecondPush`, `TestPhoneKilledDuringAQueryAtTheEndOfTheHoldTimeShowsTheCall`, `TestSecondPushSurvivesTheCrashOfAnyMember`,
  `TestCallThatRangAfterALateQueryIsNotMissedAfterTheHoldTime`.
