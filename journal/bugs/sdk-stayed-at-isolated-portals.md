# An SDK phone stayed at two portals without relays

- **Found by** an independent tester of cuts on real processes (a model).
- **Symptom.** Two of a region's four portals lost their relays, and still answered phones. The 8 of 36 phones that used both were unreachable after 60 s, unless they could move to another region.
- **Cause.** The SDK's sockets gave every reply to a probe to the SDK's search, which discarded those of the core's probes of spare portals. The search itself found the route that the phone already had, and so changed nothing. Simulated phones do not use those sockets.
- **Fix.** A reply that no search awaits goes to the core. Those phones are back after 16 to 18 s. The core's other probes, for [two silent portals](../lost-portals.md), now get their replies in the SDK too.
- **Cost.** None is known. The phone already sent those probes.
- **Test.** `TestPhoneLeavesTwoPortalsThatHaveLostTheirRelays`.
