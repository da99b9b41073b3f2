# A move of slots or a key rotation caused a second push

- **Found by** an independent tester who checked recorded histories (a model).
- **Symptom.** With moves under load and faults, 12 of 999 pushes had no attempt of their own.
- **Cause.** A lighthouse named an attempt by a hash of the box that holds the callee's identity. A caller seals a new box when its directory names
  another group or key for the callee, so the same attempt got a second ID.
- **Fix.** The ID hashes the caller's random tag, which lasts for the call. The same workload and seed then gave 0 of 982.
- **Cost.** While a group runs both versions, its members [can derive different IDs](mixed-group-holds-an-invite-twice.md).
- **Test.** `TestAttemptCausesOnePushAcrossANewDirectory` in `internal/lab/scenario`.
