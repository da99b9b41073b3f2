# `Logout` sent no hang-up during a resume or an outage

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** The peer stayed connected for up to 59 s and got `gone`, if the phone logged out during a roam with a `Resume` or `Login` in progress, or during its own outage of 4 to 9 s.
- **Cause.** `Logout` waited for the peers only in the registered state, which a `Resume` leaves. Its 3 s also ran while no packet could leave the phone.
- **Fix.** It waits whenever the phone holds an acknowledged tenure, and withdraws any takeover first. The 3 s start after the first repetition, once a portal has responded.
- **Cost.** With a silent peer, `Logout` takes one retransmission interval longer, usually 0.7 s.
- **Tests.** `TestLogoutTellsThePeerOfItsCall`, `TestLogoutDuringAResumePlacesNoCallWhileItWaitsForThePeer`.
