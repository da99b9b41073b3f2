# One seized router could confirm a revocation list

- **Found by** the review of revocation rows (a model).
- **Symptom.** `submit` could report that every group had committed a list which one group had never received.
- **Cause.** Any one lighthouse spoke for its group, and any one spine or relay for all groups.
- **Fix.** A group's commit counts only if two of its members announce the list's digest. A relay or portal needs two reports from the level above, unless only one such router is connected, or the only other one [abstains](faulty-spine-blocked-a-confirmation.md).
- **Cost.** At a relay or portal with two neighbors above, `submit` fails while one of them is connected but cannot store the list.
- **Not covered.** A seized lighthouse can still announce the commit early, once an honest member has stored the list. As a leader it could also ignore the list, so no confirmation can vouch for it.
  A seized spine or relay still deceives a router that has no other connected neighbor above. The manual submits at a lighthouse.
- **Tests.** `TestOneSeizedRouterCannotConfirmAList`.
