# A disk stall ended a call of the SIP gateway

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** While the gateway's fsyncs took 45 s, baresip refreshed its registration. The gateway then ended its connected call, because "the softphone does not respond".
- **Cause.** The handler of REGISTER saved the state file on the goroutine that reads SIP messages, so the responses to the probes stayed in the socket.
- **Fix.** A registration takes effect at once, and the goroutine that saves the dialogs sends its 200 after the save. Calls learn of a new contact after that response,
  or after 4 s if the disk stalls.
- **Rejected.** Responding before the save: a kill would then lose a confirmed registration for up to an hour.
- **Cost.** During a stall, a request can reach a new contact before the response to its REGISTER. That REGISTER still times out if the stall exceeds 32 s.
- **Test.** `TestStallDoesNotEndACall`.
