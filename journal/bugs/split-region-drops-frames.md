# Spines sent frames to the wrong part of a split region

- **Found by** an independent tester of the core (a model).
- **Symptom.** One relay and one portal were cut off from the rest of their region, and both relays kept their uplinks. With the other relay busy, 50 calls timed out between `online` phones.
- **Cause.** A spine does not know a frame's portals, and chose the least slow relay. That one had no path to them, and dropped the frame.
- **Fix.** A relay that misses a portal reports the siblings that it misses too. A spine then copies that relay's frames to those of them that it reaches. The report is the same for all phones.
- **Options that were not built.** Returning the frame to the spine would tell it something about one phone's portals. Copying to every relay would double the uplink's load
  after a plain crash of a relay and a portal.
- **Cost.** During a split, downward frames cross the uplink twice. Spines of 569f4cb count the report as `malformed_frame`.
- **Tests.** `TestDownwardFramesReachBothPartsOfASplitRegion`, `TestCrashesOfARelayAndAPortalCauseNoCopies`.
