# A phone kept an outdated NAT64 prefix

**Found by.** An independent tester of the fixes (a model).

**Symptom.** After the network had changed its prefix, no call rang for up to 10 minutes.

**Cause.** The phone trusted a prefix for that long.

**Fix.** A search without any reply makes the next packet start a lookup.

**Cost.** One DNS query for each failed search.

**Tests.** `TestFailedSearchLooksUpTheNAT64PrefixAgain` in `transport`.
