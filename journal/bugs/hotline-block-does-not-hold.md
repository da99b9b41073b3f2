# A hotline's block did not hold

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** A blocked member passed by withholding its caller ID, kept its wait and its callback, and was admitted again after a takeover.
- **Cause.** The hotline read only the explicit rule for withheld callers, checked blocks only at an invite, and did not replicate them.
- **Fix.** It follows the contacts file's rule, ends the requests of blocked members, and replicates each block as a record. A merge edits the file before the table, so any other difference between them is a local edit.
  A union of both machines' files was rejected, because a block could then be lifted only where it was set.
- **Cost.** With any block, a hotline ignores withheld callers unless its profile has `withheld accept`, as `block` has always printed.
- **Tests.** `TestBlockEndsWaitsAndCallbacks`, `TestBlocksReachTheOtherInstance`, `TestBlockEndsACallbackThatAMergeAdds`.
