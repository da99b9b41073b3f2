# A grant expired behind copies of its own invite

`TestSlowAccessLink` failed at 20 kbit/s: in 3 of 8 calls with a description of 1,500 bytes, the caller had a ringback and the callee never rang.
In the others the ring came 6.4 s after the dial.

A near caller repeats its invite six times in 1.65 s, and duplicates the later copies. Eleven full packets reached the callee's link, which
takes 0.45 s for each. Under protocol 3 the first copy rang, and the rest only wasted the link. Now the ring needs the grant, which waited behind them until it expired.

After the leader's receipt, a caller repeats an invite of more than half a packet at most once a second. All 12 calls of a new trial rang, and those with
1,500 bytes after 3.5 to 4.4 s. The cost is that a silent loss between the leader and the callee delays such an invite by a second. Smaller invites keep the dense schedule.
