# A softphone's second account ended its outgoing ring

- **Found by** an independent tester of [an earlier fix](ring-outlasts-gateway.md) (a model), which caused it.
- **Symptom.** A softphone whose media port the gateway cannot see got 487 when it registered another account during a ring.
- **Cause.** The gateway took every new contact user from the caller's socket for a restart. The same mistake ended the attempt of a softphone
  that dials with another contact than it registers.
- **Fix.** The evidence now needs all of these: the INVITE's contact was registered, the REGISTER is for the account in the INVITE's From, and it has
  another contact and a new Call-ID.
- **Cost.** Without a visible media port, the gateway misses the restart of a softphone that dialed unregistered or with an anonymous From. That attempt ends at its timeout.
- **Tests.** `TestInterruptedRingEndsOnBothSides`: "caller registers a second account" and "caller registers after it has dialed".
