# After a group lost all disks, its online phones could not call

- **Found by** an independent tester of recent fixes (a model), with real routers.
- **Symptom.** For about 7 minutes, the attempts of idle phones neither rang nor were refused, although their callees had registered again.
- **Cause.** A lighthouse without the sender's binding assumed that its replica lagged, and dropped the invite. The caller waited for its periodic refresh.
- **Fix.** A lighthouse with a lease refuses such an invite with "stale key", which it counts as `unknown_sender`. The phone refreshes its binding, and the repeated invite rings.
- **Cost.** One earlier refresh for each such caller. No format changes. Other messages of a phone without a binding are still dropped.
- **Test.** `TestFirstCallAfterTheLossOfTheCallersBindingRings` fails without the fix.
