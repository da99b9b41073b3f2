# The publication after a wrong clock omitted bundles and notices

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A router that was added with the authority's clock over a year behind got no valid bundle from the corrected publication. Only the refused
  publication said that the issuer and the push gateways need new files, so an operator who followed the accepted one had no invitations or pushes.
- **Cause.** Changes were listed against the last signed version. Only a first bundle from a clock that was ahead was written again.
- **Fix.** The state dates the last 64 changes to services. A publication repeats those, and first bundles, whose certificates are not valid yet, or have expired
  together with all later ones (`internal/config/authority/wrong_clock.go`).
- **Cost.** An optional field in the authority's state. A publication after all certificates have expired writes the routers' bundles again.
- **Tests.** `TestFirstBundleFromAClockBehindIsWrittenAgain` and `TestServiceChangesFromAWrongClockAreListedAgain`.
- **Second fix.** An independent tester (a model) published once with a clock 800 days ahead, and the corrected publication asked for every bundle and service file.
  The wrong one had seen all certificates as expired, and had given their output its own time. Output that is repeated for expiry now keeps its time, and
  the corrected publication checks the expiry again (`TestCorrectionOfAClockFarAheadRepeatsOnlyRefusedOutput`).
  A clock far behind had the same effect, so the state also keeps the times that such a publication replaces.
- **Open.** The publication with the wrong clock still lists and writes every bundle. Its inputs equal those after a real expiry, when every router
  needs one. The corrected publication deletes the bundles that only a clock ahead had created. Those of a clock behind stay until the operator deletes them.
  `TestPublicationWithAClockFarAheadListsNoRunningRouter` is expected to fail.
- **Check of that argument** by another developer (a model), who could not refute it. Repeating output only after a recorded backward step of the clock changed
  the result of that test and of no other. It was dropped: a real expiry has no such step, nor has a network whose first publication had a clock behind, and in both
  every router needs its bundle. The uptime can show that the clock has stepped forward, but not whether it was wrong before the step or after it.
