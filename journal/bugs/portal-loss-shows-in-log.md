# A stopped portal's phones stood out in a lighthouse's log

**Found by** a review of the journal and the documents (a model). In a simulated region of 25 portals with 5% roams a minute, a stopped
portal had 8% of the phones, and 51% of those that registered in the next minute.

**Cause.** Exactly its phones must register, and a replicated log must hold recent registrations.

**Tried.** Spreading the replacements over 10 minutes brought the share below twice the base rate, so the test passed. But each of those phones then
depends on one portal for up to 10 minutes, in which one more crash makes it unreachable. A rolling restart would do that to many.
`TestPhoneReplacesAFailedPortal` and `TestPhonesOfAStoppedPortalRegisterSlowly` failed, and I removed the change.

**Why it stayed open.** The share falls only if the portal's phones register later, or if others register with them. The first costs
reachability. The second needs most of the network to register within 75 s of each portal's stop; see [portal-loss.md](../portal-loss.md).

**Test.** `TestRecentRegistrationsDoNotSingleOutAStoppedPortal`.

**Later options,** on paper. Cover does not help. Half of the region would have to register to reach the test's bound, which shows the lighthouse that region. Committing every periodic refresh as a new route adds 14% of the phones
each minute, and leaves the share at about a third. So the binding must not change. The phone could give its new portal the old delivery ID, and a relay that finds both named portals gone could send to the portals that a hash of
that ID selects. That needs no state at a relay. It needs the phone and the relay to agree on which portals run, also under a censor, and it puts P1 on that agreement. It has not been tried.

**Fix.** The binding no longer changes; see [redirects](../redirects.md).
