# Clocks that are slewed, and clocks that stop

## Slew

The fence assumes rates within 500 ppm. NTP slews `CLOCK_BOOTTIME`, chrony by up to 83,333 ppm, and the old device
then rang after a takeover (`TestSlewedClockDoesNotExtendAnInvite`). `CLOCK_MONOTONIC_RAW` is not slewed, but stops in
suspend. Boot minus monotonic time is exactly the time in suspend, because both are slewed alike.

| option | per reading, three runs on a VM |
| --- | --- |
| `CLOCK_BOOTTIME`, one system call | 271 to 310 ns |
| Raw + boot − monotonic at every reading | Not built: three system calls, and their jitter makes it run backward. |
| Measure the suspended time on a timer | Not built: the first readings after a resume, which matter most, would be wrong. |
| **Raw + a cached value, measured again when wall minus monotonic time changes** | 335 to 348 ns |

That difference changes only at a suspend or a step, and `time.Now` reads both without a system call.

No kernel timer runs on this clock. The poller's absolute timerfd became relative, and a slewed timer may now expire
10% early. The poller never set a timer twice, so it would have slept for ever; it now sets it again from 7/8 of the
delay on. Socket timestamps are compared only with the wall clock, and the SDK sets its timer anew after every step.

The simulation runs the production `clock.Reader` on simulated kernel clocks. Reading the boot clock fails 6 of 300
seeds, and ignoring suspend 14.

## Stops

No clock of a paused VM advances. It resumes with its lease and its deadlines, and cannot tell by itself.

The stop alone does no harm: a deadline that is translated with a sample of the neighbor's clock from *before* the stop
is early by the whole stop. The harm comes from the first new sample.

| option | result |
| --- | --- |
| Advance the local clock by what a neighbor's exceeds its upper bound. | My first plan; not built. A neighbor that sampled us between the resume and the jump takes the jump for a stop of its own, and jumps too, which can go round for ever. A seized router could move every clock in the network. |
| Close all links and drop the lease on such a sample. | Not built. One bad neighbor could do that at will, and a neighbor that restarted meanwhile has no bounds to exceed. |
| **A link carries only deadlines that were confirmed after it started.** | Chosen. A neighbor can disturb only its own link. |

1. A link whose sample contradicts its bounds is closed. On an open link, the offset is therefore the one from its
   start, to within the width of the bounds: a round trip.
2. A lease is confirmed at its request. A lighthouse sends invites and acknowledgments only over links that started
   before that, and renews at once when a link starts. A stop before the request is irrelevant; a stop after it is after
   the link's start, so by rule 1 the spine gets the deadline that it would have got without the stop.
3. A forwarded frame is confirmed by the latest round trip on the link that brought it. If that round trip began after
   the outgoing link started, a stop between the two starts would have closed the incoming link. A new link makes the
   router probe all others, so it is usable one round trip later.
4. A phone replaces an attachment whose keepalive reply contradicts its bounds. Without that, the reply of a resumed
   portal revived an expired invite in 2 of 6 scripted cases.

Fences and usage records only get longer when a clock stops.

| removed | seeds of 300 |
| --- | --- |
| rule 1 (`stop-detection`) | 7 |
| rule 2 (`stopped-lease`) | 5 |
| rule 3 (`stopped-deadline`) | 5 |

With all rules, 2,500 seeds on stream links and 2,000 on datagram links had no violation.

### A round trip that proves nothing

Rule 3 let any round trip confirm the clock. But a round trip reveals only a stop that is longer than the delay of its reply, and a
partition can hold a reply for seconds (seed 19402 at b33afc4, in [deterministic-simulation.md](deterministic-simulation.md)).

| option | result |
| --- | --- |
| After one link has revealed a stop, wait for a new round trip on the others. | Built; the seed still fails, because the held reply is such a round trip. It also needs a link that reveals the stop here, and the neighbor's close often arrives first. |
| Confirm only by round trips within a fixed limit. | Not built. The limit must cover a satellite uplink, which leaves more than the fence's margin. |
| Compare with the link's base round trip. | Not built. A congested link keeps its base for minutes, so behind another flow's queue it would confirm nothing. |
| **Confirm only by a round trip within 20 ms of the shortest of the last 3 to 6 s.** | Chosen. The seed passes. |

The measure is the neighbor's time at the request's arrival, less the earliest that its clock could have shown at the request's
departure. That bounds the stop whatever happens to the reply. A link that fails to confirm a new link probes again at once, so
jitter costs a few round trips. A path that has just become longer confirms nothing for up to 6 s, during which its frames avoid
links that have started since.

`TestPartitionDoesNotHideAStoppedClock` scripts the case. Without the rule, 4 of its 6 seeds violate `expired-invite`. A search finds
it once in 100,000 seeds, so its mutant runs against that scenario. My first script passed without the rule: the relay kept
repeating its packets until the partition healed, and the last of them was recent enough to reveal the stop.

### What remains

- A stop shorter than a link's usual round trip, plus 20 ms, is invisible, and comes out of the fence's margin of 0.5 s.
- Two neighbors that stop for equally long keep their link, and with it the lease. I had missed this; a seed found it (2470 at
  5dd6042), in which a lighthouse and a spine both stopped for exactly 22.5 s. [bugs/stopped-clocks.md](bugs/stopped-clocks.md) has the fix.
- A callee can be paused between its check of a deadline and its ring, so no protocol prevents a late ring there. A paused
  caller understates `age`. See [bugs/stopped-phone-clock.md](bugs/stopped-phone-clock.md).

The explorer stops the clocks of up to five connected routers at once. Scripted tests stop those of phones.

## A portal's stop, and its callers

A phone writes deadlines in its portal's clock, and learned of a stop only at its next keepalive. Until then its deadlines were late by
the stop on every link that had started since. With five extra stops in each of 560 seeds, six invites outlived their age, by 0.2 to 3.6 s.
Any delay of over 2 s below the spines sufficed. 62b486a only widened the assumption, and gave the oracle an allowance. Both are gone.

| option | result |
| --- | --- |
| A relay advertises a boot ID, and a portal drops its attachments when that relay's clock has jumped. | Not built. Relays that restarted during the stop reveal nothing, and one seized relay could drop all attachments. |
| After any new link, a portal takes invites only from phones that have sent a keepalive since. | Not built. A delayed invite can arrive after that keepalive, and every restart of a relay would cost each phone a round trip. |
| An invite names the portal's clock epoch, which the phone learns from a keepalive after a refusal. | Built first. Phones that had attached before the portal's first link lost their first transmission, and eight scenarios failed. |
| **The same, with the epoch in the portal's advice.** | Chosen. Any reply, or the notice of new advice, makes the phone send a keepalive. |

This is rule 3 for the access link. An epoch lasts while each new link is confirmed by an older one, so a relay's restart costs nothing. It ends when a
portal has lost all its links, whether or not its clock has stopped. Every phone then sends one keepalive within the 7 s of notices, and a call before that
costs a retransmission. The portal retains a number and a link's start time, and nothing for a phone. An invite, a keepalive and each reply grow by one byte.

`TestStoppedPortalClockDoesNotExtendACallersDeadline` failed in all 6 seeds before the change: the invite rang, 2 s beyond its age.
With nine times as many stops, all at portals, 1 of 700 seeds (444) violated `expired-invite` without the epochs, and none with them. Another 300 ordinary seeds passed.
