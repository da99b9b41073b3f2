# A second kill lost the missed call

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** A killed phone that woke late, and was killed again within 2 s, showed nothing: 64 of 11,009 attempts.
- **Cause.** The report waited 2 s in memory for a transmission that could not ring, and the lighthouses had erased the invite.
- **Fix.** An invite that can never ring is reported at once, and `Close` and `Logout` report the pending ones. The lighthouses keep the invite for the next wake.
- **Test.** `TestLateWakeOfAKilledPhoneShowsTheCallBeforeASecondKill`.
