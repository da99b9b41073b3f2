# A call during a displaced phone's takeover ends as superseded

- **Found by** an independent tester of the SDK (a model). No release had it.
- **Symptom.** A suspended, displaced phone without coverage runs `login` and `call`. When the coverage returns, the attempt ends as `superseded` and the login succeeds. The callee never rings.
- **Cause.** By reading: [the phone now wakes during a takeover](dial-blocks-during-login.md), so it holds the attempt in its previous tenure. `replaceTenure` keeps held attempts only in a login without takeover.
- **Fix.** None yet, so the bug is [open](../../docs/known-issues.md). Keeping the attempt changes the core's takeover, and needs the fault scenarios. A revert would let the callee ring after a hang-up again.
- **Cost.** The user must call again.
- **Tests.** `TestCallDuringTheTakeoverOfADisplacedPhoneRings` is expected to fail.
