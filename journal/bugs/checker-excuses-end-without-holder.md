# The checker excused a superseded end that no device could have caused

- **Found by** an independent tester of the core (a model).
- **Symptom.** A call ended as `superseded` after a loss of all disks, and `mist check` found no violation, although the device with the lost version had been off since before that loss.
- **Cause.** The exception for a restored binding compared only the versions.
- **Fix.** It also needs another incarnation that held a higher version at a loss. That one must have had power, a process and no logout at some time after the loss, from 10 s before the call to its end. Those 10 s cover a request in flight.
- **Cost.** The checker needs 8 more bytes for each phone.
- **Not covered.** A holder that keeps running and is never acknowledged again still excuses the end. A history does not show whether that phone can reach its group, so any time limit could report a correct run.
- **Tests.** The histories `dropped-call.holder-of-the-lost-version-*` and `holder-restores-its-binding-in-a-short-wake`.
