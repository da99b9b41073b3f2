# `authority recover` forgot the revocation of a removed router

**Found by** a review of the journal and the documents (a model).

**Symptom.** After a router was revoked and removed, and an older backup was recovered, `enroll` accepted the seized key.
`revoke-router` refused the name of any removed router.

**Cause.** A view revokes a key by omitting it, so a revoked router looked like a removed one. Recovery deleted the enrollment, and with it the key.

**Fix.** Lighthouses' views list an 8-byte digest of every revoked router key, and `enroll` checks the recovered digests. If recovery learns
a digest, it replaces the secrets of all removed groups, because the digest names no group. It keeps the keys of other absent routers for `revoke-router`.

**Cost.** 8 bytes for each revocation in each lighthouse's view. Views that 569f4cb signed have no digests; one publication adds them all.
A router that was both added and removed after the backup, and never revoked, is unknown to the authority, which admits it only by a new `enroll`.

**Test.** `TestRecoveryKeepsTheRevocationOfARemovedRouter` in `test/operations`.
