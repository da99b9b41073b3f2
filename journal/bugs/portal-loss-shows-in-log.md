# Open: a stopped portal's phones stand out in a lighthouse's log

**Found by** a review of the journal and the documents (a model). In a simulated region of 25 portals with 5% roams a minute, a stopped
portal had 8% of the phones, and 51% of those that registered in the next minute.

**Cause.** Exactly its phones must register, and a replicated log must hold recent registrations.

**Tried.** Spreading the replacements over 10 minutes brought the share below twice the base rate, so the test passed. But each of those phones then
depends on one portal for up to 10 minutes, in which one more crash makes it unreachable. A rolling restart would do that to many.
`TestPhoneReplacesAFailedPortal` and `TestPhonesOfAStoppedPortalRegisterSlowly` failed, and I removed the change.

**Why it stays open.** The share falls only if the portal's phones register later, or if others register with them. The first costs
reachability. The second needs most of the network to register within 75 s of each portal's stop; see [portal-loss.md](../portal-loss.md).

**Test.** `TestRecentRegistrationsDoNotSingleOutAStoppedPortal`, expected to fail.
