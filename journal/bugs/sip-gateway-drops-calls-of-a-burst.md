# A busy SIP gateway ignored callers and softphones

- **Symptom.** Of 200 callers to a gateway with `--max-calls 200` and 30 auto-answering softphones, about 20 got neither a ringback nor `busy`. Fourteen softphones got 200 for their REGISTER, and never a call.
- **First cause.** A call leaves an INVITE transaction for 32 s and a BYE or CANCEL for 5 s, for each softphone. The table of 4,096 was sized for one softphone. A request beyond it ended like a
  timeout, so the gateway took every softphone for switched off and ignored the caller. It also dropped the BYEs of admitted calls. With 16 softphones, 50 of 200 calls timed out.
- **Fix.** Admission is separate from the bound. A new INVITE needs two thirds of the table to be free, which leaves room for its CANCEL and BYE. A call that is not admitted gets `busy`.
- **Second cause.** The 17th registration silently evicted the oldest, so that a restarting softphone could not lock itself out.
- **Fix.** Only a binding that cannot ring is evicted: its softphone has a newer one, its UDP port is closed, or a probe has timed out. Otherwise REGISTER gets 503 with the cause, and starts those probes.
- **Tests.** `TestEveryCallerOfABurstIsAnswered` and `TestRegistrationEvictsNoRunningSoftphone`.
