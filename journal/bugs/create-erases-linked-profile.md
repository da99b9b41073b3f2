# A failed create erased a profile whose key was on another volume

**Found by.** An independent tester of the fixes (a model).

**Symptom.** `identity.key` was a symbolic link to a volume that was not mounted. `mist phone` advised `create`, which failed
and erased the state. A second one erased the contacts and the membership.

**Cause.** A dangling link read as a missing record, so the directory passed for an interrupted wipe. The fix of the wipe had
added that clean-up.

**Fix.** A dangling link is an error of its own for every private record. A dangling `contacts.json` no longer reads as an empty
book either.

**Cost.** A running phone whose key's volume is unmounted no longer closes itself as after a wipe.

**Tests.** `TestDanglingLinkIsNotAMissingRecord` in `client`.
