# A call during a displaced phone's takeover ends as superseded

- **Found by** an independent tester of the SDK (a model). No release had it.
- **Symptom.** A suspended, displaced phone without coverage ran `login` and `call`. When the coverage returned, the attempt ended as `superseded` and the login succeeded. The callee never rang.
- **Cause.** [The phone wakes during a takeover](dial-blocks-during-login.md), so it holds the attempt in its previous tenure. `replaceTenure` kept held attempts only in a login without takeover.
- **Fix.** It keeps them in every login. No peer has a handle of a held attempt, so that belongs to no tenure. It starts at the takeover's commit, as it does at that of a killed phone's wake. If the takeover is cancelled or loses, the phone goes offline, which ends the attempt.
- **Cost.** None is known.
- **Tests.** `TestCallDuringTheTakeoverOfADisplacedPhoneRings`, `TestHeldAttemptConnectsAfterTheTakeoverOfADisplacedPhone`, `TestHeldAttemptOfADisplacedPhoneEndsIfItsTakeoverIsCancelled`.
