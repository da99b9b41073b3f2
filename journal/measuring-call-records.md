# Measuring protocol 4 on real processes

## Problem

The published ring success of 99.995% started 2 s after a sleeping caller had opened its application, and needed only the ringback. From the tap,
protocol 3 has 77.6% on `tap-to-ring.toml`. Protocol 4 also promises a report for each attempt that does not ring, and the simulator could not tell
a record that waits from one that is lost. [Another entry](early-protocol-4-figures.md) has the resulting figures.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Which push extends the limit? | The first delivered, or the first accepted | The first accepted, even if lost. A repeated push can overtake it, and a loss must excuse nothing. That needed the event `push_lost`. |
| Pushes in the roll call | Lose them too; retry the attempt; lose none | Lose none. With 10% loss, all four pushes of 3 in 18,000 attempts were lost, which the checker read as lost bindings. A retry fails if the callee registers in between. |
| Waiting records | Count them as lost; excuse them; start every such callee at the end | Start them. It adds about 35 s to a run. In six runs the unreported attempts then equalled the dropped counts exactly (29 to 45). |
| Eligibility for the limit of 20 s | Apply the conditions for 2 s plus the push's delay, or until the ring | The former, which is stricter: a callee who enters another call meanwhile is a miss. That is nine in ten of the misses. |

## What the runs found

| Symptom | Cause | Result |
| --- | --- | --- |
| 88% of killed callees rang within 4 s during crashes, at a fifth of the size on a busy machine | Two wakes, a push timer of 1.5 s and the ringback took 3.7 s. | The timer is 1 s. At full size on an idle machine, 99.5% ring in time. |
| Half of the attempts that needed a stopped group waited 30 s | The caller slept, and its own wake could not commit. | The core holds an attempt during a wake. |
| 0.65% of eligible attempts ended as `busy` at the caller | A call came in during the caller's wake. | The same change. |
| 3 in 18,000 roll call attempts ended as `gone` on starved routers | The binding's periodic refresh drew a claimed record whose delivery was lost, and the phone released it. | A deterministic test reproduced it. My first guess, a fetch between two transmissions of a slow caller, did not. |
| One ringback without a ring after a group's return | A silent call resumed between a claim and its grant, and the phone answered BUSY. This was inferred from the code, and a scenario reproduces it. | The phone rings. |
| In 4 of 7 runs of `group-down.toml`, one awake phone never finished the last step | Its group stopped as it was called. It gave up an inbox request by design, and the step waited for that request. Three of those runs had their latest `busy` after 16.6, 15.3 and 15.0 s. | The step resumes such requests, as `Close` does. Four further runs had no violation. |

## Runs that were not valid

On a machine that other work shared, 30 to 55% of the CPU time was stolen, and `tap-to-ring.toml` collapsed with either protocol. On 4 CPUs it had 880
ringbacks for 21,000 attempts. Such runs still found the `gone` above. An earlier run on the idle machine, of dcfecc23, had 95.0% without a fault, 80.1% with
the crashes, a worst window of 62.5%, 99.6% of killed callees, and 99.07% within 20 s with lost pushes. Its vCPUs waited 272 s for their host, against 9 s in the
two good runs, and it had no warning.

## Not tried

A wake delivers all waiting attempts at once, so a later call can win against one whose push was lost. Delivering the oldest first, or repeating the push after
3 s in place of 5 s, should raise the share that rings within 20 s.
