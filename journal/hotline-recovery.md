# A hotline's recovery after a restart

## The problem

Three runs of `BenchmarkFullQueue` beside a whole test suite failed at the restart: after 3.5 minutes, 83 to 938 of 1,900 callers had not returned, and each run counted 8 as abandoned.
In `BenchmarkTeam`, the first ring after a kill came 6.2 to 7 s after the new process had started.

## The callers that did not return

The routers' counters of the failed runs show changes of the lighthouse leader, refusals for the callee quota and thousands of failed WebSocket handshakes, so the starved machine made attempts fail.
The design made each failure expensive. A caller waited 60 ms for each position before every attempt, so one failure cost the last caller 2 minutes. After two, it had been absent for more than
5 minutes, and would have lost its position.

`BenchmarkInterruptedRecovery` causes such failures on any machine, by stopping the hotline from 90 to 135 s after its restart. With the old delay, the count of absent callers stood at 569 for 15 s while the hotline was idle.

| Delay after a failure | All have returned after | Refusals for the callee quota | Slowest report of an operator |
| --- | --- | --- | --- |
| 2 s, and 60 ms for each position | 237, 235 s | 710 | 0.9 s |
| 2 s, and 4 s that grow fourfold up to that | 223 s | 2,334 | 1.1 s |
| 2 s, and 4 s that double up to that (chosen) | 192 s | 2,711 | 10.5 s, and then at most 0.3 s |

These are single runs on three shared CPUs. The least possible time is about 165 s, because 600 callers are absent when the hotline continues, and it answers 20 a second.
The price of the shorter delay is that the returning callers compete with the operators' reports for the callee quota, just after the fault.

No schedule fits every sequence of faults into 5 minutes. The hotline therefore counts a caller's absence only from the latest return of any other.

## The abandoned calls

A caller's phone hangs up on the hotline both when its user gives up and when an operator has answered. The hotline waited 5 s for the operator's report, and not at all if the reservation had
already expired, so a stall counted one call as both abandoned and answered. A caller who leaves with a referral now counts when the operator has reported that ring, or after a minute.

## The first ring

The history shows the first callers dialing 0.3 to 0.9 s after the restart, and the hotline answering 5.5 s later. That was the fence: the lighthouses had just forwarded the operators' reports to the killed process.
A killed phone with a push subscription rings at its commit, because its record holds the last acknowledged version. A hotline has no such record, so it now saves that version, and starts to serve at its first ring.
Other phones without a subscription still wait for the fence, because nobody waits for their restart. A takeover must wait for it.

The first callers also check the hotline every second, in place of every 3 s. That adds about 5 frames a second, to which the hotline sends no response.

Together, the two changes moved the first ring from 6.2 to 7 s after the restart to 0.8 to 1.7 s, in three runs each. The fence accounts for about 5.5 s of that. What remains is the process's start and login, up to a second
until the first caller's check, and two call setups.

## Rings later than 2 s

Those follow the load, and not the design. The same binary's slowest ring took 0.5 s in three runs, and 3.0 to 3.8 s in three runs on CPUs that were 2% idle, where a one-way hang-up took up to 2.6 s.
A ring needs three messages in sequence, two of them with a commit: the operator's report, the referral and the caller's invite. That takes 0.3 s on one machine, and up to 1.9 s on a worldwide backbone.

## Wrong guesses

The other phones' 97% while the hotline was paused suggested that the pause harms them. The same code on loaded CPUs later had 100% in that phase, and 99.3 to 99.9% in three others, so the misses follow the load.
