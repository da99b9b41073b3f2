# A wake with a slow radio replaced a failed portal late

- **Found by** a developer (a model), as a regression of [an earlier fix](late-response-leaves-handshakes.md).
- **Symptom.** The radio delayed a wake's handshakes by 0.4 to 1.3 s, 5% of the packets were lost, and one portal received nothing after those handshakes. 33 of 900 wakes had not settled 10 s after the call, and 9 before that fix.
- **Cause.** A late response made the phone presume a thin link. Each packet then postponed the timeouts of its keepalives and handshakes by up to 1 s, also the failed portal's own repetitions.
- **Fix.** A packet of 256 bytes or more that follows another faster than 80 kbit/s permits ends that presumption. A thin link that delivers a burst loses the postponement, and behaves as before the earlier fix.
  [A later fix](batches-make-thin-link-seem-fast.md) requires 600 bytes.
- **Result.** The table has 900 wakes in virtual time for each cell. A wake is *marked* while a portal has an unused or an unregistered attachment of its phone. The first wakes at 10 to 16 kbit/s still leave no attachment, in 144 of 144.

  | | Before the earlier fix | With it | With both |
  | --- | --- | --- | --- |
  | Wakes that have not settled at 10 s | 9 | 33 | 15 |
  | Wakes that are marked at some time from 10 to 40 s | 88 | 138 | 108 |
  | Seconds for which they are marked, in total | 41 | 44 | 36 |
  | Wakes that are marked in that time if the portal fails 0.2 s later | 404 | not measured | 306 |

- **Not undone.** Most of the remaining difference in the second row arises at a delay of 1.3 s with six portals. The wake there resumes its first handshakes, which this fault lets through, instead of starting later ones, which it drops.
  Without that resumption, a first wake at 10 kbit/s rings after 28 s.
- **Left open.** A portal that fails during a wake can still be replaced more than 10 s after the call, as in every earlier version.
- **Tests.** Those of `slow_radio_failure_test.go`.
