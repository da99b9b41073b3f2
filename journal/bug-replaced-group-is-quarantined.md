# A group that returns on other machines gets no call for 10 s

- **Found by** a review of the changed tests (a model).
- **Symptom.** All members of a lighthouse group stop, and return on machines with a longer uptime. They serve their bindings, but a call does not ring in time.
- **Cause.** Their neighbors cannot tell a later clock from a stop of their own, and [quarantine](bug-stopped-clocks.md) the links. That fix also made simulated
  routers reboot with an earlier clock, which kept `TestTargetThatIsWipedBeforeTheLastChunkGetsTheRowsAgain` passing. With arbitrary clocks, as in 569f4cb,
  it is the only scenario of that release that fails.
- **Open.** No fix was tried. A random ID of the machine's boot in the handshake would show the reboot, and the link could then follow the rule for an earlier clock.
- **Tests.** `TestGroupThatReturnsOnOtherMachinesRingsAfterTheQuarantine` bounds the delay. `TestGroupThatReturnsOnOtherMachinesRingsAtOnce` is expected to fail.
