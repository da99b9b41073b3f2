# A phone kept a binding whose handle had a wrong epoch

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** Phones that had registered through [a router with a wrong clock](wrong-clock-without-a-majority.md) showed `online` and did not ring 18 minutes
  after its correction. Such a handle now needs a router whose neighbors share its error or run 569f4cb, or one that runs that release itself.
- **Cause.** A refresh compared only the binding's version and incarnation.
- **Fix.** The lighthouse also compares the epoch of the binding's spine handle with that of the refresh. If they are more than one apart, it refuses the refresh
  as `stale key`, and the phone registers again. The reply depends on the spine's clock, not on the lighthouse group.
- **Open.** The relay's handle is encrypted inside the spine's, so the lighthouse cannot see its epoch.
- **Failed attempt.** The spine marked a registration's reply if that epoch was more than one from its own, and the phone then registered again after 6 to 13 minutes (122ba86).
  The phone rang again. But while the clocks differed, exactly the phones of that relay registered so often, which shows a lighthouse who is in one region. It was undone.
- **Not built.** Comparing whole handles would also report every change of epoch, and the other order of the portal tokens. A spine that refused relay handles of
  a distant epoch would make groups depend on each other's clocks. The spine could tell the phone the relay's epoch and check it in each refresh, which changes two formats.
- **Tests.** `TestRefreshReportsASpineHandleOfAWrongEpoch`. `TestRefreshReportsARelayHandleOfAWrongEpoch` is expected to fail.
- **Later.** The [key clock](../key-clock.md) removed the cause, this check and both tests.
