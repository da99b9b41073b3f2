# The oracle refused a linearizable history

- **Found by** the explorer, with seed 9004101 at ada4f09 (`not-linearizable`).
- **Symptom.** One of 77 concurrent requests committed, and 24 replies showed its binding without a request ID. The oracle found no order, although one exists.
- **Cause.** After each wrong write the search tried the subsets of those reads, and reached its limit of steps.
- **Fix.** Such a read gets the request ID of another read of the same binding. Every write raises the version, so the same histories are legal.
- **Test.** `TestManyConcurrentRequestsDoNotExhaustTheSearch`.
