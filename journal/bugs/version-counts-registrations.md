# A binding's version showed which phones had lost a portal

**Found by.** An independent tester of the fixes (a model).

**Symptom.** Three minutes after a portal stopped, a lighthouse's disk had a version above the tenure for 36 of its 36
identities, and for 17 of 84 others.

**Cause.** A tenure started at its first version, so the difference counted the registrations for ever. A takeover's floor is a
multiple of a million, and gave the same count.

**Fix.** The leader adds a random number below 1,024 to a version that starts a tenure or equals a floor. It is stored nowhere
else. Deriving it from the request ID was rejected, because the row holds that.

**Cost.** None: the formats and messages are the same. A binding from an earlier release keeps its count until its next tenure.
One more registration still shows in about 1 row of 1,024, at the edge of the range.

**Tests.** `TestBindingDoesNotCountItsRegistrations` in `scenario`. The linearizability oracle treats the number as unknown
until a message names the version.
