# Two fixes marked a callee more than 10 s after its call

- **Found by** an independent reviewer (a model), who compared dumps of real routers and scenarios with those of 8bd45e4d. No release had the bug.
- **Symptom.** Each dump was searched for further copies of the delivery IDs and attachment IDs of 6 callees and 6 controls.

  | Case | 8bd45e4d | With the fix |
  | --- | --- | --- |
  | The caller hangs up on a callee without coverage. | nothing after 8.2 s | a relay holds the delivery IDs of 3 callees at 12 s and of 2 at 20 s, and of no control; portals hold nothing after 8 s |
  | A waking caller falls silent after its first packet. | nothing after 6 s | the portals show all 6 callees and no control from 12 to 13.6 s |

  In virtual time, the last frame of a promptly woken callee that suspends followed a silent caller's long invite by 13 s in place of 8 s. With a paused claim it was 24 s in place of 12 s.
- **Cause.** [The leader repeated an end](end-had-one-chance.md) after 8, 16 and 32 s. A best-effort frame leaves no repair at a portal, but a relay holds it until its link has acknowledged it.
  [The callee waited 11 s for a silent caller](gap-ends-waiting-call.md) in place of 5 s, and repeated its fetch or its suspension meanwhile. The caller knows all those times.
- **Fix.** The repetitions are removed, and both waits are about 5 s again. A suspending phone releases a paused claim without asking its caller.
  The same dumps then show nothing after 8.3 s and 9.1 s. The second is 3 s later than at 8bd45e4d, which equals the time for which a portal now holds a repair policy.
- **What else was considered.** A phone that waits silently must still fetch the report after 11 s. If it suspends without the report, a missed call stays unreported until its next wake, which may be days later.
- **Cost.** The two [known issues](../../docs/known-issues.md#silence-has-more-than-one-cause) are open again. The explorer requires a call to a sleeping phone to survive only a gap of 2 s.
- **Not changed.** If a push takes 8 to 10 s, the callee's last frame can follow the caller's by 17.5 s, as at 8bd45e4d.
- **Tests.** Those of `silent_party_frames_test.go`, and `TestUnacknowledgedEndIsNotRepeated`.
