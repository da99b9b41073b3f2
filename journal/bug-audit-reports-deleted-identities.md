# The audit once reported two deleted identities in a lighthouse

**Found by** CI. `TestPublicationUnderLoad` failed once, with two identities as deleted keys of a Go map in one of six lighthouses.

**Cause.** The memory was not saved, and the failure was not reproduced. The code had two defects that can each cause this finding:

- The tables of push token uploads were Go maps, which kept a deleted identity for up to 20 s.
- The audit tried slot sizes that extend a small map's group over adjacent objects, and required only the identity's own slot to have a cleared value.

**Fix.** Both tables are an `erasable.Map`. The audit requires a cleared value in every free slot of the group, as it does for row indexes.
A real group meets that condition. An identity among enough zero bytes after an unrelated group can still match.

**Tests.** `TestTokenUploadsUseNoGoMap`, `TestIdentityInAnObjectAfterAMapGroupIsNotADeletedKey`.
`TestLeaksOfSilentPartiesAndRegistrationsAreFound` requires the audit to find a planted map.
