# A rejected callback rang again

- **Found by** an independent tester of the hotline's fixes (a model).
- **Symptom.** A member was called again after a rejection, either after a takeover or at once.
- **Cause.** A callback can ring before the request's verdict, and the phone then stored a receipt after the rejection. A rejection also spared an earlier confirmation that a returning instance had sent during the ring.
- **Fix.** A rejection or a connection ends the phone's requests that began before that call, also those without a verdict. At the hotline, the result of a ring applies to all records of other terms.
  They precede the ring, because a displaced instance receives no records. A comparison of the instances' clocks was rejected, because a wrong clock would lose a request.
- **Cost.** The model of two instances no longer delivers to a ringing instance a request that the other has confirmed during that ring.
- **Tests.** `TestRejectionBeforeTheVerdictCausesNoReceiptAndNoRepetition`, `TestRejectionEndsARepetitionThatIsMergedDuringTheRing`.
