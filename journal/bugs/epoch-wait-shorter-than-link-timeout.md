# A login was reverted because a group stopped waiting for a spine's epoch

- **Found by** `TestLoginAfterALossOfDataStandsIfAllClocksOfTheGroupAreBehind`, after an unrelated change had moved its timing.
- **Symptom.** A group lost all disks while its clocks were behind. A takeover got a version below that of the displaced device, whose wake then won.
- **Cause.** The new group waited 5 s for the only spine that knew its earlier [epoch](../group-epochs.md). That spine needs up to 3 s to probe an idle link, and 3 s more to close it, before it connects again.
- **Fix.** The wait is derived from those timers, and is 7 s.
