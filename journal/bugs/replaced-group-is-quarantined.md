# A group that returned on other machines got no call for 10 s

- **Found by** a review of the changed tests (a model).
- **Symptom.** All members of a lighthouse group stop, and return on machines with a longer uptime. They serve their bindings, but a call does not ring in time.
- **Cause.** Their neighbors cannot tell a later clock from a stop of their own, and [quarantine](stopped-clocks.md) the links. That fix also made simulated
  routers reboot with an earlier clock, which kept `TestTargetThatIsWipedBeforeTheLastChunkGetsTheRowsAgain` passing. With arbitrary clocks, as in 569f4cb,
  it is the only scenario of that release that fails.
- **Fix.** The handshake carries a hash of the kernel's boot ID. If that has changed, a later clock counts like an earlier one: the link cannot be compared, and follows the
  rules for a rebooted neighbor. Those already cover a stop during the reboot, and a neighbor could always claim an earlier clock, so no protection is lost.
  Simulated routers again reboot with any clock.
- **Rejected.** An ID for each process. A neighbor that restarts during a local stop keeps its clock, and is evidence of that stop.
- **Cost.** 6 bytes in each offer, which 569f4cb skips. Without an ID on both links, the quarantine stays.
- **Tests.** `TestLaterClockShowsAStopUnlessTheBootIDHasChanged`, `TestGroupThatReturnsOnOtherMachinesRingsAtOnce`, and the scenario above with the clocks of 569f4cb.
