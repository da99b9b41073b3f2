# Links on a path whose delay varies

## Problem

A link took [a longer route with loss](bugs/longer-lossy-route.md) for a full queue. At a ninth of the full size, the country's uplink also collapsed for 30 s, at about 94% of its capacity and with routers that paused for 20 to 200 ms.
Unless stated otherwise, the figures are from the link's test network in virtual time.

## A longer route

Six links carry 5 of 50 Mbit/s when the route becomes 25% longer and loses 15%. The overloads offer 5 Mbit/s of payload to a bottleneck of 5 Mbit/s for 15 s. Each cell is the mean of four seeds.

| What counts as a longer route | Frames delivered on it | With 30 ms of jitter | Overload: drops behind 200 ms | Behind 40 ms |
| --- | --- | --- | --- | --- |
| Nothing, as before | 63% | 77% | 725 | 1,155 |
| Every delay, so only a loss of 30% is an overload | 100% | 100% | 2,219 | 2,160 |
| The rise within two rounds | 100% | 100% | 725 | 2,160 |
| Twice a step between samples that exceeds six times the jitter | 100% | 93% | 725 | 1,019 |
| Twice any step that lasts (chosen) | 100% | 100% | 725 | 1,436 |
| That, with all the changes of the next section but the last two | 100% | 100% | 510 | 1,096 |

The fourth row looked best, and rang 22% of the calls on real processes, probably because the busy host's jitter hid the step. It also failed when one direction grew three times as much as the other.
On a busy host, the final code rang 98.6 to 99.5% in the first 20 s of seven runs, and **56% in an eighth**, which had 48% in the next 20 s.
I did not trace that run. In others, one long round of a nearly idle link added half the time of an overload for a single loss, so such rounds are the next thing to exclude.

Duplicating repairs behind every such step cost up to 4 points of the frames in a real overload. They are duplicated only if the step exceeds ten times the jitter, and no recent round has shown an overload.
Behind a buffer of 20 ms a step hid the whole queue, and two of 18 links missed an overload. A step therefore ends in a storm of repairs, once half the time of an overload has passed.
That time alone was wrong: one long round with a single loss reached it, and three of six real runs rang only 24 to 66%.

## Pauses and a nearly full uplink

Frames of 45 to 400 bytes flow both ways, over 60 links at 1,000 a second or over 30 links at 3,000. The path pauses for up to 100 ms, a seventh of the time. Each cell is one seed.

| Change, each alone | 60 links with pauses, kbit/s | 30 links on 4.7 Mbit/s: delivered; 99th percentile | The same with pauses |
| --- | --- | --- | --- |
| None, and no pauses | 1,913 | 92.9%; 1,483 ms | |
| None | 2,057 | | 95.1%; 1,368 ms |
| No duplicate of a repair without a recent loss | 1,978 | 95.4%; 1,289 ms | 95.7%; 1,482 ms |
| The timeout learns the longest wait for an acknowledgment | 1,940 | 91.8%; 1,200 ms | 91.2%; 2,656 ms |
| Behind a queue, every frame is deferrable | 2,057 | 99.7%; 179 ms | 99.6%; 225 ms |
| All three | 1,922 | 99.8%; 178 ms | 99.6%; 214 ms |

Each pause made every link time out, and send its oldest packet twice. That was 7% of the bytes, and so all the slack of the country's uplink. The round trip's samples hide such pauses.

The 30 links need 4.83 Mbit/s when they flush every 10 ms, and 4.49 behind a queue. The deferral counts from each link's own latest packet. A longer common period would release all links at once, and so cause the queue that it answers.
It costs up to 40 ms for each crossing while the round trip is over 10 ms above its base, also if a download, jitter or a longer route is the cause.

Two more changes concern the start of a limit.

| Change | Without | With |
| --- | --- | --- |
| No limit starts in a round whose queue has shrunk. | Beside 16 downloads by satellite, 4 of 8 seeds dropped over 0.5% of the frames. | 1 of 8 |
| A round that loses 65% and 30 KB counts 1.5 times. | Twice the capacity behind admission caused 4,890 drops. | 4,140 |

Without the 30 KB, the second change made sparse links by satellite limit themselves again. A link that gets nothing through a short storm can miss it, and overflow the uplink later.

## All changes together

They include [a fix of the acknowledgments](bugs/reordering-counts-as-loss.md).

| | Before | After |
| --- | --- | --- |
| Twice the capacity behind admission, 24 runs: admitted frames that arrive; drops | 91.4%; 4,570 | 91.1%; 3,870 |
| Cases of the link's tests of uplinks that miss their bound, on eight other seeds | 9 | 4 |
| Sleeping phones on 1 Mbit/s: calls that ring, of 1,100 at 55 a second | 1,044 | 1,100 |
| The same, of 1,200 at 60 a second | 857 | 936 |
| The same, of 1,100 at 110 a second | 459 | 564 |

55 calls a second no longer cause a refusal, so `TestEveryAttemptOnAFullUplinkRingsOrIsRefused` now offers 58. It also passes at 60 and 63.

On real processes, 800 calls a second with 120 ms of jitter rang 69% in time before the fix of the acknowledgments and 92% after it, with 246 and 0 refusals. That is one run each.

## Not built

| Option | Why not |
| --- | --- |
| Shorter fields for the delays, the base time and the acknowledgment | They would save about 8 of a packet's 63 bytes of overhead, or 2 to 3% of the uplink, and less behind a queue. |
| A probe in place of the repair at a timeout | A lone frame that is lost would wait another round trip. |
