# Refusals came late when the load stepped past the capacity

- **Found by** the runs of `sleeping-overload.toml`.
- **Symptom.** In the 25 s after a step to twice the capacity, 12 to 14% of the refusals took over 2 s. At ten times, the routers connected 64 to 77% of their best rate.
- **Cause.** The portals admitted a second of the surge before its delay showed. That delay made phones retransmit admitted work, which no limiter refuses, and the
  leaders then refused calls that had already waited. A caller added 1.2 s to each such refusal. [prompt-admission.md](../prompt-admission.md) has the traces.
- **Fix.** A portal whose CPUs are full starts to limit at the surge, from its earlier rate, and drops speculative retransmissions of registrations while its delay is above the target.
  A leader refuses only as a last resort. A caller that has a refusal by 1.9 s after the tap reports it by then.
- **Cost.** In an overload, a lost registration of an admitted call may wait up to 2 s for its repair. A surge on a host whose CPUs other processes fill may get some refusals, if they also make the delay vary.
- **Tests.** `TestFullCPUsRefuseASurgeBeforeItsDelayShows`, `TestOverloadDropsOnlySpeculativeRetransmissionsOfAdmittedRegistrations`,
  `TestLeaderLeavesABriefPeakToTheOtherLevels`, `TestRefusalOfALateRetransmissionIsReportedWithinTwoSeconds`.
