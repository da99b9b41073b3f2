# The overflow after a repair

## Problem

In two runs of `country-crisis-ninth-then-cut.toml`, calls across the border needed 33 s or more after the repair, where earlier runs needed 9 to 20 s. The suspect was [the hang-ups at the notice](bugs/delays-after-a-repair.md). The bug is open.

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

## Options

None was adopted. The runs with several seeds have a cut of 30 s, and calls at about 70% of the uplink.

| Change | Result |
| --- | --- |
| None | One of five runs that finished took the second mode. |
| Delay the hang-ups again | At 63% and 80%, one run each recovered no sooner. |
| Repeat a hang-up after a repair only every 4 s | It halves the outbound peak of those calls, but the uplink lost no less, and two of three runs took the second mode. |
| The pacer admits no login while calls are refused, and does not end for that queue | One of four runs took the second mode, with the same seed as without it. |
| Both of the last two | One of six runs took the second mode. |

These samples are too small to show a small gain, and no option was tried with the workload. A link repairs its losses, and limits its rate only after 1.8 s of an overflow. Starting a link slowly after a cut was not tried.
