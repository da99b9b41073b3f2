# Retransmissions marked a phone at its portal

**Found by** an independent tester of privacy (a model). If a caller went silent and the callee rejected or hung up, one dump of a portal
up to 114 s later gave the callee's address: 56 of 144 samples, and 0 of 1,080 idle ones. The retries of phones whose lighthouse group
was down marked them alike.

**Cause.** Each frame created a quota slot under the attachment's delivery ID, for 3 s. By the code, it also created a repair entry for its
delayed acknowledgment, and a registration left its cost under a hash of the address in the limiter.

**Fix.** Every attachment has a quota, which starts each window at the limit plus noise of 0 to 126. A portal acknowledges a
retransmission at once, except an invite's. A limiter records sources only while it limits. The tester's search then found 0 of 144 and
0 of 516 samples, but it looks only for the old slots. A leaky bucket was not built: it still marks the sender, only more briefly.

**Cost.** A portal accepts up to 126 more frames of a class per window, unless the attachment exceeded its quota in the previous one.
Lighthouses keep exact limits. A busy portal visits all attachments every 3 s.

**What remains,** from the code and not measured. A dump can catch a retransmission in transit, until the relay acknowledges it. While a
portal limits, it holds 8 bits of a hash of each recent sender's address. One frame takes a quota below the limit once in 4,096 windows.
`mist audit` does not look for this leak.

**Tests.** `TestRetransmissionCreatesNoStateThatNamesItsSender`, `TestQuotaOfARetransmittingPhoneIsDistributedLikeAnIdleOne`.
