# A phone's status alternated while its portals disagreed

- **Found by** a check of the promises on real processes.
- **Symptom.** When the lighthouses returned, the status changed between `online` and `reconnecting` up to 11 times in a second.
- **Cause.** The lighthouses can return to one spine group before another, which then counts as unreachable. Each portal adopts that at its own health check, and the phone believed whichever had sent the latest packet. This cause was found by reading, and reproduced with scripted portals. The run with real processes has not been repeated.
- **Fix.** The phone keeps the report of each portal, and avoids a group until both reach it. A delay before `online` would have hidden the alternation, but kept its registrations.
- **Cost.** A phone needs 8 more bytes.
- **Tests.** `TestPhoneAvoidsASpineGroupUntilBothPortalsReachIt`.
