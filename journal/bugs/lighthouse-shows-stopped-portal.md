# A lighthouse showed the identities of a stopped portal

**Found by** an independent tester of privacy (a model). After one portal's stop, 92 of 92 of its phones kept their spine group on a
lighthouse's disk, against 1 of 28 roams. Three minutes later, memory marked 25 of 35 of them, against 3 of 85 others.

**Cause.** Only a roam drew a new spine group. And a Go map does not clear a deleted key that has no pointer, so the maps of pending
requests and of recent usage listed the latest registrations.

**Fix.** A phone draws its spine group anew after every commit. Both tables are an `erasable.Map`, and an empty table of token uploads is
discarded. So are the tables of held invites, which kept the identities of sleeping callees. Afterwards 8 of 94 phones and 4 of 26 roams kept one of 8 groups, and the shares of marked identities did not differ.

**Cost.** Any registration, like a roam before, can draw a spine group that has just failed.

**Tests.** `TestReplacementOfAPortalDrawsItsSpineGroupLikeARoam`, `TestNoGoMapHoldsRecentlyRegisteredIdentities`,
`TestNoGoMapHoldsTheKeysOfExpiredInvites`, `TestMapHoldsExactlyTheEntriesOfAGoMap`.

Built into 569f4cb, `mist audit` finds the spine group as a byte that 45 of 96 roams changed, and no other registration
(`TestLeaksOfSilentPartiesAndRegistrationsAreFound`).

At first the audit missed the deleted keys, because a count of copies tells them from the log's entries only after minutes. It now recognizes the free slots of a
Go map by their control bytes, which needs no wait. With `erasable.Map` replaced by a Go map and 500 phones, it found 46 identities in one lighthouse, and
334 to 625 row indexes in each of three. The fixed code had no finding in 12 lighthouses. The search depends on Go's layout, so the same test plants such maps.
