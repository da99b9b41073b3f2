# A second kill lost the missed call

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** A killed phone that woke late, and was killed again within 2 s, showed nothing: 64 of 11,009 attempts.
- **Cause.** The report waited 2 s in memory for a transmission that could not ring, and the lighthouses had erased the invite.
- **Fix.** An invite that can never ring is reported at once, and `Close` and `Logout` report the pending ones. The lighthouses keep the invite for the next wake.
- **Open.** A suspended phone that wakes late must ask the caller before it rings. If it is killed before the report arrives, and does not wake again
  within the hold time, the call is lost. On wide-area links with twice the load that the CPUs could carry, that took 5 of about 68,000 pushes. Each phone
  was killed 2 to 3 s after its acknowledgment. Not tried: a second push for an invite without a verdict, or saving the caller in the profile.
- **Tests.** `TestLateWakeOfAKilledPhoneShowsTheCallBeforeASecondKill`, and `TestPhoneKilledWhileItQueriesTheCallerShowsTheCall`, which is expected to fail.
