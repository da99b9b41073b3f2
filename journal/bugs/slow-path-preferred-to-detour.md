# Frames took a path of seconds instead of a detour

- **Found by** seed 7300544 of the explorer (`lasting-outage`).
- **Symptom.** A region had no path to one site, and a round trip of 2 s to the second. The third site's spine had lost its links to all lighthouses. Ringback took over 2 s.
- **Cause.** That spine reached the lighthouses through a sibling, but its readiness counted only its own links. A relay prefers any ready member, however slow its path is.
  Spines without links to relays, and relays without links to spines or portals, had the same fault.
- **Fix.** A relay or spine advertises that it is ready if it reaches each adjacent level directly or by a detour. `/readyz` and `mist status` still report the missing links as before.
- **Rejected.** Ranking a slow member with those that are not ready. One of those may have stale keys, and drop every frame.
- **Cost.** Such a router gets its usual share of the frames, each with a further hop, also if its siblings' paths are good.
- **Test.** `TestMemberWithOnlyDetoursIsPreferredToASlowPath`, whose four cases fail without the fix.
