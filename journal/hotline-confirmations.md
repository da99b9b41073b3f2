# A record for each confirmation of a hotline

Two instances without a quorum merge their tables. With one record for each key, whose state only rose, an end also erased any later request that had been confirmed under that key.

| Option | Result |
| --- | --- |
| A generation from the clock, of which the later applies | An instance whose clock is ahead still erases a later request. |
| A new key for each repetition, and an end for the old one | A member can then add 20 records a second, each kept for 30 days. The end can also reach a standby without its replacement. |
| A version vector in one record | It grows with each restart, and a record must fit one message of 800 bytes. |
| One record for each key and term, whose serial only that term raises | Chosen. A repetition replaces its own term's record, and leaves those of other terms. |

A ring and a referral note the confirmations that they serve, and their results end only those. An operator's report has room for one value, so the answer key is derived from that set.
The property test refuted two simpler keys. The latest confirmation alone named different sets at the two instances, and a sum of the confirmations was the same for two members.

A wait is no promise, so it keeps one record, with a count of joins. A record for each term would have revived every caller whom an instance without state had served.

Operators do not number their reports. A counter starts again on a new device, and then loses to a stale record even with correct clocks. The clocks order the records instead, and an instance that has heard from
an operator overrides whatever it receives. That leaves a wrong clock together with a second restart.

The member's phone is a third replica. Its receipt is the record itself, so the merge recognizes a request that has ended. It is not in the profile, which holds no record of whom a member has called.
