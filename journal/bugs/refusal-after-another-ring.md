# A caller got declined while its callee's other device rang

- **Found by** the explorer, in one of 22,000 histories.
- **Symptom.** A device rang, and its RINGING was lost. A second device took over, and refused that caller by its screening. The caller got `declined`, although nobody had rejected the ring.
- **Cause.** The phone tested its screening before the record's state. It did the same at a grant with another nonce, and it repeated a lost BUSY or REFUSE whatever the record showed by then.
- **Fix.** A refusal becomes GONE once a delivery shows the claim of another process, and so does the end of a claim that has lost. An ignored caller still gets no response, and a refused one no report.
  An acknowledged record has no nonce, so it hides the ring of a device that has taken over and lost the identity again within the attempt. A refusal from an earlier tenure therefore also becomes GONE if the record is acknowledged.
- **Cost.** A refused caller can learn that its callee's process has changed during the attempt, as any other caller can. It also gets `gone` if a lost refusal is followed by a renewal of the tenure.
- **Tests.** `TestRefusedCallerGetsGoneIfAnotherProcessMayHaveRung`, `TestRepeatedRefusalIsGoneAfterTheClaimOfAnotherProcess`, `TestCallerThatIsBlockedDuringALostClaimIsNotDeclined`,
  `TestRepeatedRefusalOfAnAcknowledgedRecordIsGoneInALaterTenure`.
