# The rule `lost-call` excused real losses and reported false ones

- **Found by** a reviewer (a model), with histories that passed, and an independent tester of the system's limits (a model), on real processes.
- **Symptom.** `mist check` accepted a lost call if any router failed near its push, if its callee never suspended, if it only timed out, or if its callee called back meanwhile. With a starved gateway it reported 18 calls as lost that had been refused.
  The deterministic simulation recorded no pushes, so no scenario or seed could break the rule that way.
- **Cause.** Every fault counted as a change of leader, and excused the call for good. Only a registration or a suspension counted as a fetch. The checker assumed that no push is over 5 s late, so a late push of an earlier call was evidence for a refused one.
- **Fix.** [The rule](../../docs/histories.md#lost-calls) now looks only at faults of lighthouses, and one such fault only postpones it. It judges a callee that has been awake for 8 minutes, a timeout after 25 s, and a call back.
  A push may be 2 minutes late unless its attempt lasted until its timeout, or was cancelled in a history without an overload. The simulation records its pushes, and lists the attempts that have had a receipt.
  Its oracle excuses an attempt that ended as `crossed`, and no longer any that overlapped a call back.
- **Cost.** A history names no identity's group, so the fault of any lighthouse postpones the rule, and two excuse it. A lost attempt that was refused, or cancelled during an overload, is missed if the same callee had another call in the 2 minutes before its push.
- **Tests.** The histories `lost-call.*` and those beside them in `internal/lab/checker/testdata`, and the mutant `swept-record`, which only the recorded pushes expose.
