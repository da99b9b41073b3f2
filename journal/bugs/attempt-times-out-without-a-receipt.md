# During a group's outage, `busy` came late or never

- **Found by** runs of `workloads/group-down.toml`. `busy` took up to 15.8 s, and up to three attempts in a run timed out without a ring, a report or a dropped count.
- **Cause.** An attempt waits 11 s for a receipt, and longer after an outage of its own access. Any pause in the portals' packets counted as such an outage, also when the phone had sent nothing.

| Case | Effect | Test |
| --- | --- | --- |
| The retries of a wake are 4 to 8 s apart. | `busy` after up to 15 s | `TestBackoffOfAWakeDoesNotDelayBusy` |
| The 11 s started again at the wake's commit. | `busy` after 20 s | `TestSlowWakeDoesNotDelayBusy` |
| The transmissions on the slowest paths are 6 s apart. | a timeout | `TestCallerOnASlowPathGetsBusyBeforeItsTimeout` |
| A caller roams while its own group is down, and so has no binding. | a timeout | `TestCallerThatRoamsDuringAnOutageOfItsGroupGetsBusy` |

- **The unreported attempts.** In the last two cases no lighthouse has had the invite, so there is no record to lose. The histories of the first runs were gone. A new one had an attempt
  that transmitted for 29 s without a receipt and without `busy`, from an awake phone that did not roam, which fits the third case: a stall can put a phone into the slowest class.
- **Fix.** Only a transmission that draws no packet is an outage. Without a binding, portals that answer suffice. The time counts from the tap, and a new binding leaves 3.5 s.
