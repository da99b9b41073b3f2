# Call records at the lighthouse

## Problem

At 42c8ca2a an invite for a sleeping phone waited in the memory of three lighthouses, and the phone inferred from ages and saved call IDs
whether the attempt had rung. That took 17 files and about 2,000 lines: copies, copies of lost copies, confirmed ages, the neighbors' wall clocks,
verdicts, second pushes, final pushes, and queries about needless pushes. Each repaired the one before. Even so, 33 of 703 calls to killed phones rang,
one lost push lost the ring, a call was forgotten after 2 minutes, and a group's restart lost its waiting calls.

The cause was one: no participant had the authority to say whether an attempt had rung.

## Design

The callee's group keeps one replicated record for each attempt, and every ring needs a committed claim of it. `docs/protocol.md` has the rules. The
lighthouse's part rests on two properties:

- **Every decision reads the committed record, and every change is conditional and idempotent.** A request is answered when the committed state
  lacks none of its changes. The same function finds the changes to propose and tests whether any remain. There is no table of outstanding
  proposals, and nothing to recover after a change of leader.
- **The record says whether an attempt may ring, and the caller's latest transmission says when.** The two never mix. A record holds no handle
  and no deadline, so nothing on a disk can cause a ring. A stopped clock can only make a stored deadline expire on its link.

| Package | Owns |
| --- | --- |
| `attempt` | The volatile table of transmissions. It imports no registry, so it cannot treat a known callee differently. |
| `calls` | The leader's decisions: delivery, claims, fetches, end records, and when to push. |
| `push` | One push in progress for each identity, its budget, and the gateways' health. |
| `redelivery` | The in-call messages of the last 1.5 s, for roams. |
| `downlink` | Sealing, and the choice of a spine whose link the lease covers. |
| `timer` | The heap that all tables share, and the rounding of retained times. |

## Where it departs from the first design

### The followers keep copies of transmissions

The first design had no copies: a new leader would answer a refresh with `resend`, and grant nothing before. It was built first, in the commit
"Handle calls by records at the callee's leader". `TestWakesRingInTimeAcrossACrash` crashes the leader under 200 wakes on lossy wide-area links, and permits 3%
of late ringbacks. I had guessed that dense refreshes would cover the election. They end 1.65 s after the dial, and the wake comes later than that.

| Design | Late ringbacks, sleeping callees | Awake callees |
| --- | --- | --- |
| No copies | 45 of 200 | not measured |
| Copies | 4 of 800 in one run, 6 of 800 in another | 1 of 800 |

A copy is the caller's frame with its own deadline, and nothing else. It is never repeated, dated or acknowledged, and its loss costs only the time that
the first design always took. It costs two frames between members for each fragment, and for each later transmission that moves the expiry by a second.
Every callee has copies, because `resend` after an election would otherwise show who sleeps. A member that knows no leader does the same, which saves
the invite that was in flight to the crashed one.

Not built: a new leader could ask the callers, but a record must hold no handle. Refreshes every 500 ms would double the frames on the uplink.

### A follower can take a detour to its leader

Any member served a call before, so a slow link between two members delayed no ring. Now the invite and the claim may both cross it, and the explorer found
2 of 190 path scenarios with lasting late rings. A follower therefore uses the third member when that saves more than 250 ms.

### The receipt does not wait for a commit

It was to follow the next commit, for every identity alike. An idle group would then commit for each call to an unknown address, or the
receipt's delay would show the callee's state. It now says only that the leader has the transmission. The caller keeps refreshing, so an uncommitted
record is written again.

### The leader keeps 8 fragments

With only the first, a wake with a WebRTC offer would need a round trip to the caller, 0.7 s on wide-area links. A refresh delivers only the first,
so that a short frame never draws many.

### Refusals look like receipts

They were padded to the size of a RINGING. Every invite now has a receipt, so that is the frame which a refusal replaces. The smaller size saves 123 bytes
for each. A short call takes 3,677 bytes on both uplinks, where the test's budget had been 3,500. Receipts are best effort, because a portal repeated each
four times on a link of 10 kbit/s.

### An awake phone has 1 s, not 1.5 s

A killed phone must ring within 4 s. With 1.5 s the sum of the steps was 3.7 s, and one dead portal made it miss. 99% of awake phones' claims arrive within 0.75 s.

### A fetch waits for a caller in a short outage

A fetch was to end any pending record that is not live, which is about 6 s after the last transmission. It now waits while the leader has the attempt, 11 s.
At 42c8ca2a the phone asked the caller for 20 s, and sent late frames for it. A caller that is silent for longer now gets a report in place of a ring.

## What a dump shows

A grant's time less its invite's time is the callee's round trip. The last age before a receipt is the caller's. Therefore:

- An attempt's start, expiry and erasure are whole seconds. It keeps the first copy of a fragment, because a later one has a higher serial number.
- A claim is erased at its commit, and its timer is stopped. The fence records a grant on a grid of 2 s, which its window has room for.
- A caller's lighthouse counts attempts, not frames, and keeps their call IDs for at most 10 s.

What remains is a class: a callee that needs more than 1 s has a pending row before its claim, and a push. A caller's rounded expiry can be a second later
if it has retransmitted.

## Floods

One member may send 72 invite frames in 3 s to each of three lighthouses. Its lighthouse marks all but two attempts as low priority, and each shared resource
has a reserve for unmarked ones (`docs/overload.md`). I first kept the old test for a retransmission, an equal tag. That was a hole: held invites had been keyed by tag, but records are keyed by call ID, so one tag
carried any number of attempts of priority. The test is now the call ID, which may be kept only briefly, and the callee's group remembers the priority.
An admitted attempt uses the reserve only for a new fragment or a later expiry, because its retransmissions could otherwise fill the callee's quota.

A flood made each call ID stay for 130 s, and 72 a second would have filled the first bound of 8,192 IDs and so stopped every claim. The bound is now 24,576, with a reserve.
`TestCallToASleepingPhoneRingsDuringAnEndlessFlood` runs past that time.

Two members can still evict another caller's record, by 24 attempts of priority around the end of a window. The phone gets the count of dropped records.

## Gateways that are down

Each push polled a silent gateway, and each poll sealed a token of 1,128 bytes. Pushes now wait in a list, and the lighthouse sends one probe for each gateway per 150 ms.

Six lighthouses served 100 attempts a second between sleeping phones, first with both gateways and then without any. These are single runs on an oversubscribed
machine, and the simulator did not keep up with the first 35 s of the old release's.

| Lighthouses' CPUs | Gateways up | Gateways down |
| --- | --- | --- |
| 42c8ca2a | 0.43 | 0.59 |
| Call records | 0.48 | 0.44 |

With the gateways up, an attempt took 7% more bytes on the uplinks and 17% more between the core's routers.

That run also repeated 5% of its pushes. A callee's response had stopped the attempt's timer, and a refresh before the commit started it again. The timer now runs until
the commit, which also gives the attempt its record if the claim is void. A later run repeated 3 of 14,048, all for wakes that took over 5 s.

## What was given up

- A cancelled attempt gets one push. If that is lost, or the application is killed during that wake, the report waits for the next wake. A second push at 100 s covered that before.
- A push that a failing service has not accepted is lost with its leader, if the attempt ended more than 11 s earlier.
- A suspension needs the leader.
