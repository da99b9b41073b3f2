# Tests on a busy machine

## Problem

CI failed once with "the audit's phones did not log in within 20s", while 12 packages ran at once, each with up to 32 tests. The error named no phone and no state.

## Causes

My first guess was a lost TCP handshake or a collision of ports. But in about 280 batches of 80 logins on oversubscribed CPUs, none took more than 5.2 s.
Stopping the portals for 70 ms of every 80 ms, or all routers for 100 ms of every 120 ms, as a busy host does, gave batches of 11.8 and 14.7 s. Their packet traces showed two causes.

- **A defect of the phone.** A login sends two handshakes, and the second is urgent once the first has succeeded. If the one portal's response came before the other's refusal,
  the phone still obeyed the `retry_after` of new logins, which was up to 22.5 s. Both slow batches had waited for such a phone. It now repeats the handshake at once.
- **A limit on speed.** A portal without spare CPU admits 4 logins a second, and the audit gave 20 s to steps of 80 and 400 phones. Under load, three of three runs failed at the
  suspension of 402 phones. A step now fails only if no phone has completed it for 60 s. With that change alone, the test passed in 471 s while its portals had an eighth of the time.

A limit remains. If each router runs for 2 ms of every 500 ms, frames expire on their way and nobody logs in. Two tests failed in a similar way once, when the audit's package ran
eight tests at once, beside two other packages, on about 1.5 CPUs. A failed test now logs its routers' drops, which show that case.

## A port that is still in use

The first complete run then failed when a SIP gateway restarted at its private address. A child process holds all descriptors of its parent between fork and exec, and other tests
start routers. A loop that closes a listener and binds it again failed 0 of 5,746 times alone, and 19 of 4,891 times beside a loop of `exec.Command`.
That test now waits for its address. Two others that found a free port by closing a listener now use a fixed port that belongs to their cluster.

## The stages of CI

| Option | Result |
| --- | --- |
| Repeat a failed test | Rejected. It would have hidden the phone's defect. |
| Run the CPU-bound tests at a low priority | Not built. A virtual machine that uses all its CPUs loses time to its host, whatever the priorities inside it. |
| Run the CPU-bound tests in a stage of their own, and limit the others by the number of CPUs | Chosen. |

## Procedures under load

CI required that 90% of each window's attempts rang within 2 s, and that each procedure ended before its load. Both failed beside other work. With `-ignore-speed` no callee ignores a call
and no caller cancels, so a timeout is an attempt that the network has lost. Of the attempts that are not busy, 90% must get a response, and every window must connect calls. That misses an outage
shorter than the caller's 10 s, which only the run without the flag detects.

## A failure of the short stage that named no test

One CI run failed in `go test -short ./...`, and its summary repeated only the log's last 20 lines, which were packages that had passed. The failure did not return in
six whole runs, in about 100 runs of each small package and 10 to 55 of each large one, with the processes stopped at random for 70% of the time, or beside 12,000 sockets that changed their ports.
**The cause is unknown.** That stage ran beside the load stage, which the README's command never does, so it now runs alone. The summary omits the packages that have passed, and so names a failed test.

## Tests that passed by their seed

A reviewer (a model) found six. Each ran with 40 or more other seeds, by the new flag `-seed-offset`.

| Test | Failed | Cause | Replacement |
| --- | --- | --- | --- |
| `TestFullLossyUplinkKeepsItsLimit` | 9 of 14 | Its bounds lay one standard deviation below the mean. | The same bounds for the mean of 24 seeds, and a floor for each. |
| `TestBytesOnTheAir` | 1 of 40 | A keepalive fell into the window. | The same limits for the median of 7 networks. |
| `TestPhoneReportsAnUnreachableRegionAndRecovers` | 5 of 40 | Jitter, and a lease that outlasted the outage. | The same limit for the mean of 8 seeds, and a longer outage. |
| `TestPhonesKeepTheirPortalsWhileNoRegionReachesASpine` | 11 of 40 | The repair reaches the portals one by one, and a phone that asks meanwhile moves. | Six seeds. Only those phones are excused. |
| `TestEndOfAPhoneThatLeftWithoutANetworkArrivesAtItsNextLogin` | 30 of 40 | The kill came exactly at the period, by a clock that may be slow. | It allows for the drift. |
| `TestMemberThatHasMissedARingDoesNotReportItsAttempt` | 11 of 40 | The erasure depends on the sweeps' phase. | It waits for the erasure. |

A new tester (a model) compared them by mutations. My first median was over seven calls of one network, which hid extra traffic in a first call, and one seed of the fourth test missed two mutations. Both are corrected above.
About one phone in twenty moves in the fourth case, which adds to the storm after a cut.

The whole suite with nine other seeds failed about one further test each time: `TestAbandonedLongInviteIsMissedAndPermitsASuspension`, `TestEndArrivesSoonAfterAnOutageOfAnyDuration`,
`TestGlobalLighthouseSeesAnOrdinaryCall` and `TestLedgerOfACallBetweenSleepingPhones`, all of which remain. `TestDisplacedDeviceGoesOfflineSoonAfterAnOutage` showed [a real bug](bugs/redirect-after-outage-hides-takeover.md).
The explorer's seed 9100471 failed at f1370ebc with `displaced-ring`, which was the oracle's error. After a loss of all disks, a new device's takeover never committed, and its later `Resume` succeeded.
The oracle took that device for the holder. It now requires a reply that shows the takeover's commit, or a version above the holder's. Test: `TestHolderMayRingAfterALossOfDataAndATakeoverThatNeverCommitted`.

Seed 9204359 failed with the same rule at e9378d17 and at 1f507cc6, also by the oracle's error. The first device's login had committed, but the group lost all disks before that device was acknowledged.
A new device, whose takeover had never committed, then resumed, and got `Superseded` when the first one restored its binding. That is [a documented limit](../docs/known-issues.md#stored-state-is-lost-twice), and the first device rang 18 minutes later.
The oracle knew holders only from acknowledgments. It now lets the device with the last commit before the loss replace a holder that has only resumed since, if no device has logged out.
Test: `TestUnacknowledgedDeviceRestoresItsBindingOnlyOverASubstitute`.

Seed 9218423 met the same limit, also at 1f507cc6. The group lost all disks 5 ms after it had committed a takeover, and so before its tombstone and its acknowledgment. The new device restarted and resumed, and the first one restored its binding.
The oracle now takes such a `Resume` for that of a new device, unless the group had sent the acknowledgment or the version exceeds the holder's. Test: `TestResumeIsASubstituteOnlyIfTheLossErasedAnUnacknowledgedTakeover`.

Seed 9308694 fails with `unacknowledged-ring`, also at 1f507cc6. That is an error of the checker, **which remains**. After a loss of all disks, a new process of the callee's only device was acknowledged under a version below the lost one.
A later process of that device committed a higher version, and rang for two different calls before its acknowledgment. The rule allows that to the next process of the acknowledged device.
But `checkRing` takes a ring under a version up to the lost one for a restored binding, and stores that version as the acknowledged one. The second ring's version is then no longer higher, so the exception no longer applies.
A handwritten history confirms it: acknowledge version 100, lose the binding, acknowledge version 5 for a second process, and let a third ring twice under version 6. It passes with one ring, and with two if version 4 replaces 100 and nothing is lost.
A fix would keep the exception for the incarnation whose ring has set the version. It was not made, because no time remained to review a weaker checker. No test covers the case, and the seed is outside CI's range.
