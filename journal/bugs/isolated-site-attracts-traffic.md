# A site that was cut off from the others kept attracting traffic

- **Found by** an independent tester of the core (a model).
- **Symptom.** A site with some spines and one member of each lighthouse group lost its links to the other sites. Its spines stayed ready. If it held a whole spine group, that group's
  phones were `online` and unreachable. If the other spines were busy, it drew nearly every frame, and 95 of 146 calls timed out.
- **Cause.** A spine counted a lighthouse that answered as a path to its group, although that member had no lease. Relays chose among a group's spines without regard to their reports.
- **Fix.** A spine counts only ready members, and is not ready while it reaches none. A relay avoids a spine that misses more groups than another of its group. An election or outage of
  a whole lighthouse group changes all spines' counts alike, so it still moves no phone.
- **Cost.** While no lighthouse of the network is ready, the spines report `no_lighthouse` too. The site is avoided about 8 s after the cut.
- **Tests.** `TestFramesAvoidTheSpinesOfAnIsolatedSite`, `TestFramesAvoidAReadySpineThatMissesALighthouseGroup`.
