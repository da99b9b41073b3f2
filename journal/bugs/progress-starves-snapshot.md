# A snapshot on a narrow link was starved by its own progress messages

- **Found by** an independent tester of the registry's fixes (a model). It was a regression of [an earlier fix](election-restarts-snapshot.md).
- **Symptom.** Behind 600 kbit/s and under calls, a wiped member was not ready after 150 s. The release before needed about 35 s.
- **Cause.** Every 250 ms the leader sent all entries that the follower had not reported. Once the link's queue was longer than that, the duplicates lengthened it.
- **Fix.** Only one message with entries is in flight. The next follows its report, or else the end of its frame's lifetime.
- **Cost.** A lost message delays the next by 6.5 s.
- **Test.** `TestProgressMessagesDoNotStarveASnapshotOnANarrowLink`. Its copy takes 57 s of virtual time without load, and 67 s with it. That was 109 to 123 s.
