# A wipe reported a running process as stopped, and could leave a record

- **Found by** an independent tester of privacy (a model), and the review of the profile's encryption (a model).
- **Symptom.** `wipe` printed "Stopped the running phone" while a `mist phone --json` whose output nobody read still had the key in memory. With an application's storage, another process's write could outlast the wipe.
- **Cause.** The wipe took the release of the profile's lock for an exit, and the console noticed a wipe only between its writes. A write checked the key file only before it began.
- **Fix.** Each command holds a shared lock on the key file until it exits, and `wipe` waits for that. For any other program it says that the key may still be in memory. A wipe interrupts the console's output.
  A write to an application's storage checks the key file again afterward, and removes its record if that is gone.
- **Cost.** One more read of the key file for each write to an application's storage. A writer that is killed between its write and that check still leaves the record, until the wipe is repeated.
- **Tests.** `TestWipeReportsOnlyAPhoneThatHasExitedAsStopped`, `TestWipeDoesNotReportAnApplicationAsStopped`, `TestWriteDuringAWipeLeavesNoRecord`.
