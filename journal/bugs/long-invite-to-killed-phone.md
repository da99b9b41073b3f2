# A killed phone did not show an abandoned long invite

- **Found by** an independent tester of the registry and of calls (a model).
- **Symptom.** A call with a description of several packets was cancelled before the wake. 72 of 72 killed phones got a push, and showed nothing.
- **Cause.** Later fragments state a higher age, so one of them started the push. The lighthouses then held nothing more of that attempt, and only the
  first fragment names the caller.
- **Fix.** For a phone that has not suspended, only the first fragment starts a push. The others join it.
- **Cost.** Like a short one, a long invite that is cancelled within 1.5 s causes no push to a killed phone.
- **Test.** `TestKilledPhoneShowsACancelledLongInviteAsMissed`.
