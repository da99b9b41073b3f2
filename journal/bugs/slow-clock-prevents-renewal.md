# A phone with a slow clock never renewed its membership

**Found by.** A review of the journal and the documents (a model).

**Symptom.** A phone whose clock was behind by more than half the issuer's lifetime could reach its expiry without a renewal or
a warning.

**Cause.** The phone compared the expiry with its own clock, and the lighthouses with theirs.

**Fix.** The phone uses the later of its own time and its lighthouse's, which follows from the TURN credential in each
registration's reply. Without a TURN server that field holds the hour. An optional field was rejected: during an upgrade, the
reply's size would have shown a portal the phone's lighthouse group.

**Cost.** None. In a network without a TURN server, the fix needs upgraded lighthouses.

**Tests.** `TestPhoneWithASlowClockRenewsByTheTimeOfItsLighthouse` in `client`.
