# `Dial` blocked, and its attempt could not be cancelled

- **Found by** independent testers of the clients and of call histories (models).
- **Symptom.** After a change of network, a suspended phone returned no `Call` until a portal answered. `hangup` failed, and the callee rang later. During a pending `Suspend`, `Dial` could block for its whole timeout.
- **Cause.** The core accepted an attempt only after a search for a region. A suspending phone searched too, although it still had its portals, and a repeated `Suspend` could start again meanwhile.
- **Fix.** `Wake` abandons a suspension in the same step and keeps the portals. It starts the wake of a suspended phone without a region, so the core holds the attempt.
- **Cost.** If no portal answers, such a call now ends as `timed_out`, as on a saved route. `Dial` returned an error before.
- **Tests.** `TestCallStartsDuringAPendingSuspension`, `TestCallOfASuspendedPhoneThatSearchesForAPortalCanBeCancelled`.
