# A wiped phone in a call took up to 3.7 s to close

- **Found by.** An independent tester of the SDK (a model).
- **Symptom.** With a silent network or peer, the phone closed 3.1 to 3.7 s after the wipe. The promise is 2 s.
- **Cause.** The fix for [late ends of calls](end-of-call-arrives-late.md) added a wait of 2 s to `Close`, after the 1 s for hang-ups and the 1 s between checks for a wipe.
- **Fix.** After a wipe, each of the two waits lasts at most 400 ms.
- **Cost.** On a lossy network the hang-up and the new tenure are repeated less often, so the peer of a wiped phone misses the end more often.
- **Test.** `TestWipedPhoneWithoutANetworkWaitsLessThanClose` in `client`.
