# A phone that does not wake within 100 s gets a second push (open)

- **Found by.** The developer of the fix that causes it (a model).
- **Symptom.** A call to a suspended phone that is switched off, or whose push is very late, causes two pushes. Release 569f4cb promises one.
- **Cause.** The [final push](kill-during-wake-loses-call.md), which saves the call of a phone that is killed before its wake registers.
- **Why it is open.** Neither phone has sent a packet, so a lighthouse cannot tell them apart. Without the final push the killed phone loses its call, which is worse.
- **Failed attempt**, by a second developer (a model). The final push was sent only after the phone had asked to register. A phone that does not wake then got one push,
  but `TestPhoneKilledBeforeItsWakeRegistersShowsTheCall` lost its call.
- **Other ways that were checked.**
  - An earlier sign from the phone: the kill can precede any packet, and a portal must not tell a lighthouse of an attachment.
  - Holding the invite until the next wake instead: a lighthouse would then show for a day who was called.
  - A receipt of the push service (RFC 8030, 5.1) could exclude a handset that is off, but not an application that does not start. It needs a receipt subscription at each service, and was not built.
- **Extent.** Both pushes have the same `Topic`, so a service that follows RFC 8030, 5.4 replaces the undelivered first one. A handset that was off then receives one message.
- **Test.** `TestPhoneThatDoesNotWakeGetsOnePush` in `internal/lab/scenario`, expected to fail.
