# A woken phone rang, and its answer never connected

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** After a late wake, the application called `Suspend` while the phone queried the caller and had an unconfirmed ended call. The phone rang, but the caller
  got no ringback and timed out, and `Answer` kept waiting: 12 of 12 aimed trials, and 4 of 1,756 random ones.
- **Cause.** That suspension renews the tenure, which erased the invites that had not rung. They could still ring, and did so with a second Noise session.
  The caller had accepted that of the query.
- **Fix.** A renewal keeps those invites and their sessions. In every other new tenure the age rule refuses them.
- **Test.** `TestInviteThatRingsAfterARenewalOfTheTenureGetsARingback`.
