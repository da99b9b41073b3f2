# A page that had not been touched rang silently

- **Found by** two independent testers, of the web phone and of field failures (models).
- **Symptom.** After a start, a call made no sound while the page said only "Ready for calls". A tap during the ring started no tone.
- **Cause.** Browsers forbid sound before the first input. The fallback was a notification, whose permission the page requested only for push.
- **Fix.** The page warns until it is touched, unless it may notify. The first input starts the tone of a call that already rings. Without a push gateway the page offers notifications too.
- **Test.** `TestUntouchedPageWarnsAndRingsAtTheFirstTap`.
