# Ended callbacks could fill a hotline's file

- **Found by** an independent tester of the clients (a model), by reading.
- **Symptom.** With about 260,000 ended callbacks in 30 days, the table exceeded the 8 MiB of a profile's record. Every write then failed, so no callback request or sign-in was confirmed. The file itself stayed readable.
- **Cause.** Only their age bounded the ended callbacks.
- **Fix.** The table keeps the 150,000 latest. It does not restore a request that is older than all of those from a phone's receipt, because it may have erased its end.
- **Cost.** Above 5,000 callbacks a day, a hotline remembers their ends for under 30 days. An instance that has been off for longer than that can revive ended requests, as it could after 30 days.
- **Tests.** `TestTableWithManyEndedCallbacksFitsItsRecord`, `TestErasedEndOfACallbackPermitsNoRestore`.
