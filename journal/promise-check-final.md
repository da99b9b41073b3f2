# The independent promise check of the final protocol 4

The problem was to learn whether the promises still hold on real processes after the last changes to protocol 4, such as short refreshes and the new admission. The check has a new harness and a new checker,
written independently of the product and of the [earlier check](promise-check-hotline.md). It lives outside the repository, and uses only `client` and `mist`. It found one bug, which is fixed.

## Method

Each network had 25 routers and two push gateways: two regions, of which one has a home, and three lighthouse groups. It had 136 identities, or 376 with a flood, and half of them were regional.
A hotline had a standby, 3 operators and 14 callers. The phones' UDP sockets added 2 to 390 ms each way, and some also lost, duplicated and reordered packets. The routers' links had no added delay.

- **Routers** were killed, drained, paused, isolated in one or both directions, wiped, and restarted on an old disk, with one fault in each group at a time. Further phases cut the region off, killed whole lighthouse groups, or put all routers on one CPU under a flood.
- **Phones** of 24 identities had two devices, each in its own process. They roamed, slept, closed, lost their network, were killed or paused, and took each other over, also at the same moment.
- **The hotline's instances** were killed, paused, isolated and wiped.

A missing ring is never ambiguous. A phone appends each ring to the history before it acknowledges the call, or else the goroutine that records its rings also sends its SIGKILL. Each of the harness's processes records its stalls of over 0.2 s.

| Promise | Rule of the check |
| --- | --- |
| P1 | Roll calls to idle and suspended phones connect while one router of every group is down and wiped, including each leader. A suspended phone sends nothing, so its push proves that the binding survived. |
| P2 | No device rings or resumes after another one's acknowledged login. No packet of over 700 bytes reaches a phone's old socket after its roam is acknowledged. |
| P3 | An attempt has one outcome, at most 2 s after its timeout, and one end at each party. It rings at most once, at the right identity, and at most 10.5 s after its outcome. |
| Reports | An attempt with a ringback rings, is reported, or is counted as dropped. So is any other that is not refused, unless it crosses a cut or a call, its caller leaves within 4 s, or a whole group is down. No ring is reported as `missed`. |
| P4 | No router's writable memory, directory or log has what its level must not know. |
| P5 | No connected call ends without a cause, and a hang-up arrives within 60 s of the last outage of a party or cut. Roll calls connect after an overload. |
| Regional homes | During a cut, roll calls on each side connect, also while routers are wiped. `IsCutOff` needs a cut or the outage of a home. |
| Hotlines | At most one operator connects, and neither the operator nor a withheld caller is disclosed. No caller is offered over 2 s before one who had a position when it dialed. A confirmed callback request is answered or still stored. |

The checker plants 27 violations in a history, one at a time. It detected all of them in the first run and in the last.

## Results

| Code | Runs | Attempts | Router faults | Takeovers | Hotline faults | Flagged |
| --- | --- | --- | --- | --- | --- | --- |
| d0912585 and e741bb4e, with a flood that starved the phones | 2 | 23,590 | 161 | 277 | 8 | 1,220 |
| e741bb4e to 7fbfdfa9 | 12 | 65,768 | 931 | 1,665 | 42 | 15 |
| c78c7244, starved after 225 s | 4 | 34,735 | 396 | 619 | 17 | 647 |
| ab2b8d99, starved from the first minute and aborted | 4 | 30,865 | 285 | 576 | 15 | not valid |
| **ab2b8d99, with no stall** | 1 | 3,456 | 90 | 89 | 3 | **0** |

No run, starved or not, had a second ring, a stale ring, a second outcome, a ring reported as `missed`, or a connected call that ended without a cause.
In the last run all 272 roll calls rang, the slowest after 1.35 s, and the slowest end of a call took 49.7 s. The machine's CPU pressure averaged 61% then, and its steal 9%, so no run measures speed.

One run at d253e816 reached a real overload, and its phones stalled for at most 0.9 s. The routers refused 8,399 of 14,471 attempts as `overload`, and nothing was flagged.

| Flagged | Cause |
| --- | --- |
| 3 hang-ups of operators had not arrived after 131 to 150 s. | **A bug, fixed by 4496172a.** The hang-up met an outage of the lighthouses, and the operator then rang for its next caller. Its rule against replayed referrals made it ignore the earlier caller's probes. A phase that aims at this lost 2 hang-ups in 5 outages before the fix, and none in 6 after it. That sample is small, so the fix's own test is the better evidence. |
| 10 callers were overtaken by a member whose callback had been answered. | It fits the [known issue](../docs/known-issues.md#hotlines) that a request can outlive its answer. All lighthouses failed 0.2 s after that answer for 9 of them, and the active instance was wiped 20 s after it for the other. |
| 1 caller was overtaken by 2.3 s. | Its phone was still reconnecting after an outage of all lighthouses. |
| 1 attempt had a ringback, but no ring and no report. | Its callee was calling its caller at that moment, which the promise excludes. The callee roamed before the ringback, and the caller cancelled. |
| 1,220 late or unreported calls in the first two runs | The phones that sent the flood were starved, and `Dial` alone took up to 6 s. In the second run the flood had its own processes, and no other phone was flagged. The dropped counts were also ambiguous then, because the harness acknowledged them. |
| 647 at c78c7244, mostly late outcomes and unreported calls | Other work filled the CPUs of all four networks at the same moment, and `Dial` then took up to 39 s. None of the 28,867 attempts that had ended before is flagged. These flags were not traced one by one. |
| Thousands in the aborted runs | `Dial` took up to 60 s, and the histories end in the middle of the load. |

The checker was corrected four times, and the table shows its final counts:

| Earlier flags | Correction |
| --- | --- |
| 1 late ring | The kernel had reused a process ID. |
| 1 dropped call | The checker confused a caller's attempts to two operators. |
| 1 unreported call | The 4 s now count from the return of `Dial`. That caller was paused 2.8 s after it. |
| 16 unreported calls without a ringback | All lighthouses were down, or were killed within 0.7 s of the attempt. Only a committed record must be reported. |

## P4

The search read 22 complete sets of dumps, of which three were taken under load. It looked for each identity's key in binary, base32, hexadecimal and base64, and for display names, descriptions and push endpoints.
It also looked for every IP address that a phone had used, as text and in its IPv4-mapped form in both byte orders, and for the portals' names and addresses.

| Level | Identities | Phones' addresses | Portals |
| --- | --- | --- | --- |
| lighthouse | found, in memory and on disk | none | none |
| spine, push gateway | none | none | none |
| relay | none | none | found |
| portal | none | found, only in memory | found |

The entries that say "found" are positive controls. So are a process of phones and a planted file, in each of which the search found both an identity and an address. No router had a description or a push endpoint.

A bare address has only four bytes, so the search also counted as many unused addresses. Outside the portals it matched 45 used and 20 unused ones.
One run had 21 of the former, exactly one in each of its 21 processes there, which suggests a constant of the binary.

## What else was seen

- **Three attempts ended as `gone` although their callees had never rung.** All lighthouses were killed within 0.7 s of them, and returned while the callers still waited.
- **After an outage of all lighthouses, a phone's status changed between `online` and `reconnecting` up to 11 times in a second.**

## What was not checked

- The last commit of product code, "Confirm no end of a call for a tenure that the group has lost", came after the last run.
- P5 under a real overload was last checked at d253e816. At c78c7244 the routers carried the whole flood and refused nothing.
- The loss of all disks of a group, stopped or wrong clocks, publications, key rotations, revocations, logouts, screening, unlisted portals, a thin uplink, the web phone and the SIP gateway were not exercised.
- The search for P4 finds no link that consists of times, sizes, counts or ciphertext. That remains the [audit](../docs/audit.md)'s job.
