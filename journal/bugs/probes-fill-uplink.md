# The probes of idle links kept an uplink full

**Symptom.** In [the run at full size](../where-the-time-goes.md), the country offered 440 Mbit/s to its uplink of 150 when the lost site returned. For 10 s, 2% of the calls across it rang in time.
Each of its 5,900 links carried about 60 packets a second, although nine in ten had no frames. Smaller runs have too few links to show that.

**Wrong guess.** I first suspected the rate limit of the busy links, which counts neither headers nor probes. A test with 96 links and 20% too much load did not collapse. The counters of each second then showed
that the packets rose at the return of the site, one second before the retransmissions.

**Cause.** Two rules sent probes in proportion to the number of links, and each fed the other.

- A router probed all its links whenever one started, so that their frames could take the new link. A returning site therefore cost the square of the number of links. The overflow closed some links, whose new starts probed all links again.
- A router probed each lossy link ten times a second. An idle link cannot tell an overflow from random loss, so the overflow made all of them lossy.

**Fix.** Frames can take an older link to the same group until traffic or the next refresh confirms theirs. A router therefore probes only when a group's best member has no older link, and at most once per round trip.
It also probes at most six lossy links in each 100 ms, in turns.

The table is for a simulated network without phones, with 1,100 links behind 10 Mbit/s. A site returns within 0.8 s.

| Variant | Offered at the peak | 12 s after the return |
| --- | --- | --- |
| Before | 63 Mbit/s, still rising | 63 Mbit/s |
| Only the turns | 27 | 9.4 |
| Only one probe per round trip | 10 | idle after 3 s, but it stays full behind 3 Mbit/s |
| All three rules (chosen) | 6.2 | idle after 2 s |

`TestIdleLinksDoNotKeepAnUplinkFull` is a smaller version of that network.

**What remains.** After a cut, every link is new and needs its probes. The same network then recovers within 4 s behind 10 Mbit/s, which is 9 kbit/s for each link. Behind 3 Mbit/s it stays full. The full-size uplink has 26 kbit/s for each link.
