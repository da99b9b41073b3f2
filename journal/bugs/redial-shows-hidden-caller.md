# A redial of a hidden call showed the caller's name

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** A hidden call looked like any other in Calls, and its button called with the caller ID.
- **Cause.** The history did not record that the ID was hidden.
- **Fix.** The entry records it. Its row says so, and its button and the first button of its screen hide the ID again. The call screen says so too.
  An outgoing call is now stored when it starts, so a reload no longer loses it.
- **What remains.** Entries from before this fix do not have the mark.
- **Test.** `TestRedialOfAHiddenCallStaysHidden`.
