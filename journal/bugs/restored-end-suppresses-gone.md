# A sleeping phone's saved hang-up never arrived after a key rotation

- **Found by** an independent tester of call histories (a model).
- **Symptom.** A member hung up, suspended and exited during a cut in which the core replaced its keys. Its peer was still connected 200 s after the repair, although its queries had woken that phone three times.
- **Cause.** A saved end has no readable identity, so a later process cannot address it under new keys. Each wake transmitted it in vain. The query arrived in those seconds, and drew no GONE, because that could have overtaken the end.
- **Fix.** A restored end no longer suppresses the response. After the usual screening, the phone sends that end to the query's handle, so the peer also gets the true reason. A CANCEL cannot be sent by a handle, so its peer gets GONE.
- **Cost.** A callee that has answered can get `gone` in place of `cancelled`, if its query meets the first transmission of a saved CANCEL.
- **Tests.** `TestSavedHangupOfASleepingPhoneArrivesAfterARotation`, `TestSavedCancelOfASleepingPhoneEndsAnAnsweredCallAfterARotation`.
