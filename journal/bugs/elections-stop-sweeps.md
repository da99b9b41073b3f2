# Frequent elections stopped all sweeps

- **Found by** two independent testers, of the lighthouses' state and of the system's limits (models).
- **Symptom.** With an election about once a minute, no call ID was erased and no record expired. A busy address would finally have stopped ringing.
- **Cause.** The cursor and the timer of the sweeps belonged to a leader's term. Each leader waited 65 s, and started at step 0.
- **Fix.** Every member derives the cursor from the applied sweeps, and stores it beside its applied index. A new leader continues one step later, so two sweeps of an inbox stay 65 s apart.
  It also logs the empty steps before the last inbox that needs a sweep, because short terms would otherwise repeat them for ever.
  A member that has no cursor, after a snapshot or an upgrade, counts the 65 s from that event and not from its election.
- **Cost.** The storage format is now 6, which earlier releases refuse. An election adds up to 64 small entries.
- **Tests.** `TestSweepsContinueThroughShortTerms`, `TestSweepsStartDuringShortTermsWithoutAStoredCursor`, `TestDataDirectoryFixturesOpen`.
