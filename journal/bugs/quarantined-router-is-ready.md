# A router that returned on another machine was ready, but quarantined

- **Found by** an independent tester of the fix for stopped clocks (a model).
- **Symptom.** Three lighthouses were restarted in turn, each on a host with a longer uptime, and each after the previous one was ready. No call passed for about 10 s.
- **Cause.** Their neighbors cannot tell such a clock from a stop of their own, and [quarantine](stopped-clocks.md) the link. The new process did not know that.
- **Fix.** A router tells its neighbor of a quarantine, in a control frame. The neighbor regards the link as unhealthy meanwhile, and so is not ready. Exempting a new process
  was not built: a neighbor that restarts during a stop may be the only one that shows it.
- **Cost.** Such a router is ready 10 s later. It can still report ready for the one round trip before the notice. A router of 569f4cb ignores the frame.
- **Tests.** `TestRollingRestartOnOtherMachinesStopsNoCall`, `TestLinkIsQuarantinedOnlyIfTheLocalClockMayHaveStopped`.
  Once every simulated router had a boot ID, the first passed without the notice. It now also runs with `OmitsBootIDs`.
