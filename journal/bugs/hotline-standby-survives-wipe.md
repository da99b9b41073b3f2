# A wiped standby kept running

- **Found by** independent testers of the hotline and of privacy (models).
- **Symptom.** After `wipe` had reported a stopped phone, the standby ran on with the key and the callbacks' addresses in memory.
- **Cause.** Only the active role watched the hotline's phone.
- **Fix.** The process ends when either of its phones closes for a wipe.
- **Cost.** None.
- **Tests.** `TestWipeOfEitherProfileStopsTheStandby`.
