# Routers that returned with a longer uptime expired the held invites of every region

- **Found by** an independent tester of recent fixes (a model), with real routers. It was a regression of [stop notices](stop-with-all-neighbors-lowers-age.md).
- **Symptom.** Two relays restarted in time namespaces with a boot clock one day ahead. Cancelled calls to sleeping phones of another region neither rang nor were shown as missed.
  One spine that returned 60 s ahead made a waiting caller's attempt a missed call.
- **Cause.** Two equal jumps proved a stop of the spines, which they reported without the bound of 2 minutes that holds for a router's own conclusion.
  [Boot IDs](replaced-group-is-quarantined.md) did not cover it: time namespaces share the kernel's ID, and routers of 569f4cb send none.
- **Fix.** The boot ID includes the offsets of the time namespace. Without a boot ID on both links, the bound also holds for the notice of a proven stop.
- **Rejected.** The bound for all notices. A real stop of over 2 minutes would then leave expired invites deliverable.
- **Cost.** A stop of over 2 minutes that only new links to routers of 569f4cb show is not reported. Such a router with an uptime up to 2 minutes longer is still taken for a stop.
- **Tests.** `TestBootIDDependsOnTheTimeNamespace` and `TestLongJumpOfTwoNeighborsIsReportedOnlyWithUnchangedBootIDs` fail without the fix.
