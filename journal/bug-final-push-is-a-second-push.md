# A phone that does not wake within 100 s gets a second push (open)

- **Found by.** The developer of the fix that causes it (a model).
- **Symptom.** A call to a suspended phone that is switched off, or whose push is very late, causes two pushes. Release 569f4cb promises one.
- **Cause.** The [final push](bug-kill-during-wake-loses-call.md), which saves the call of a phone that is killed before its wake registers.
- **Why it is open.** Neither phone has sent a packet, so a lighthouse cannot tell them apart. Without the final push the killed phone loses its call, which is worse.
- **Test.** `TestPhoneThatDoesNotWakeGetsOnePush` in `internal/lab/scenario`, expected to fail.
