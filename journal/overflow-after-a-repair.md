# The overflow after a repair

## Problem

In two runs of `country-crisis-ninth-then-cut.toml`, calls across the border needed 33 s or more after the repair, where earlier runs needed 9 to 20 s. The suspect was [the hang-ups at the notice](bugs/delays-after-a-repair.md). [The fix](bugs/retransmissions-sustained-an-overflow.md) ends the lasting overflow, except on the thinnest uplinks.

## The ledger

In virtual time, 50 calls a second crossed an uplink of 950 kbit/s, which they filled to 63%. Each was connected for 20 s. The cut lasted 70 s, and 600 logins waited for it.
These are the frames that routers offered from 2 to 4 s after the repair, as shares of the uplink's rate, without the links' headers and repairs.

| Frames | Outbound | Inbound |
| --- | --- | --- |
| Messages within the calls from before the cut, such as hang-ups, probes and their responses | 53% | 42% |
| The same, with the hang-ups delayed again | 34% | 36% |
| Wakes, invites and CANCELs of the attempts during the cut, and their other messages | 20% | 21% |
| New calls | 27% | 21% |

The logins were below 3%. The uplink lost another 83% and 92% of its rate. The links' repairs were not counted, but the frames explain only about half of that loss. The phones outside get no notice, and their own retransmissions bring their whole backlog within about 4 s.

The outcome has two modes. The overflow ends within 6 to 12 s and calls recover within about 20 s, or it continues for 30 s and more. With calls at about 70% of the uplink the seed decided, and at 80% every run took the second mode.
A congested link keeps a rate of four packets a second, which probably makes uplinks as thin as these worse than that of the workload.

The overflow also often ends the relays' pacing of logins after 11 to 13 s, because its queue counts as a standing one. Logins then get their usual share. That may explain the workload's late refusals, but it caused none here.

## The first options

None was adopted. The runs with several seeds have a cut of 30 s, and calls at about 70% of the uplink.

| Change | Result |
| --- | --- |
| None | One of five runs that finished took the second mode. |
| Delay the hang-ups again | At 63% and 80%, one run each recovered no sooner. |
| Repeat a hang-up after a repair only every 4 s | It halves the outbound peak of those calls, but the uplink lost no less, and two of three runs took the second mode. |
| The pacer admits no login while calls are refused, and does not end for that queue | One of four runs took the second mode, with the same seed as without it. |
| Both of the last two | One of six runs took the second mode. |

These samples are too small to show a small gain, and no option was tried with the workload.

## What sustains the overflow

A second probe had 40 calls a second on 720 kbit/s, which they filled to 65%, a cut of 40 s and 700 waiting logins. From 2 to 4 s after the repair, the links' repairs were 130 to 210% of the rate. They are most of the loss, but a packet that the uplink drops
takes none of its capacity. The phones' retransmissions do. Behind a full queue in both directions, responses miss their timeouts, so each new call offered twice its usual bytes.

After 9 to 12 s the links took that queue for a longer route. Admission then saw no delay, and relays stopped dropping speculative retransmissions. The doubled load alone kept the uplink full, long after the waiting messages had left.
The lighthouses' many thin links could not help, because their lowest rates add up to about the capacity.

## The second options

A cell counts the calls that were late or refused, of 1,760 in the 44 s after the repair, as the mean and range over its seeds. The two columns differ in the share of the country's phones that have a global home.

| Change | 20% global | 40% global |
| --- | --- | --- |
| None, 8 seeds | 876 (478 to 1,367) | 1,186 (785 to 1,531) |
| **Adopted**, 8 seeds | **287 (139 to 413)** | **438 (369 to 525)** |
| Only: drop retransmissions behind a queue, except those of admitted calls, for 24 s; 4 seeds | | 1,036 (692 to 1,378) |
| That for 45 s, and keep the queue visible; 4 seeds | | 752 (563 to 1,004) |
| Keep the queue visible, without any drops; 4 seeds | | 1,332 (1,181 to 1,455) |
| Adopted, but with a target of 20 ms; 4 seeds | | 392 (363 to 467) |
| Adopted, but with 10 ms and no allowance for jitter; 4 seeds | | 558 (382 to 753) |

The last row deferred so many hang-ups that they overflowed the uplink again when the 30 s ended, so the target stayed at 40 ms. The following had two to four seeds each, and showed no gain.

| Tried | Result |
| --- | --- |
| No repairs in the overflow, or none after 1 s | More calls were late. A phone's retransmission costs more than a link's. |
| Drop the frames for which no ring waits | The overflow outlasted both runs. Those frames include the responses that end retransmissions. |
| Drop only the repeated ends of calls | No better than no change. |
| No rate limit in a link's first 9 s, or its removal 3 s after the overflow | No better, and worse. |
| Calls that a regional lighthouse admits during the cut do not count for its baseline | No measurable effect. |

Starting a link slowly was not tried, nor was a bisection. The change to the pacer showed no effect in the probe. It rests on the workload's runs, in which relays refused calls again from 22 s after the repair, when the refused logins returned.

## What remains

Of the eight runs with 20%, seven had no more than 5% of misses from 20 to 32 s after the repair. With 40%, relays refuse some calls for about 32 s, while the hang-ups drain. When the pacing of logins times out, the waiting logins
can fill the queue once more, which cost one of those eight runs a fifth of its calls for 8 s. An uplink of 380 kbit/s that calls nearly fill still does not recover.
