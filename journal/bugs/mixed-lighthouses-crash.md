# Lighthouses of the release crashed beside upgraded ones

- **Found by** a new tester of the lighthouses' fixes (a model), before any release.
- **Symptom.** In a rolling upgrade, one withheld call crashed every old member of a group. A move into a mixed group stopped its commits, while `mist status` showed no problem.
- **Cause.** The mask of a hidden call uses a bit of the slot, and a move has a new section. No version had changed, so nothing refused the mix.
- **Fix.** Router links have version 5, so old and new routers refuse each other.
- **Rejected.** Refusing only between lighthouses would leave untested mixes with spines, and code whose only purpose is old programs.
- **Cost.** All routers must restart together, as at the last upgrade. Phones of the release keep working.
- **Test.** `TestRoutersOfLinkVersion4AreRefusedAndTheirPhonesStillCall`.
