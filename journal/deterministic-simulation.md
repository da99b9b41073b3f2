# Deterministic simulation

## Problem

P1 to P3 break only when several rare events meet at one binding: a held invite, a takeover, and an old device that
missed its notice. Real processes produce that too seldom, and cannot replay it. The design's own evidence was a
model with Raft abstracted away, which says nothing about the code.

## Decisions

**Run the link core too.** A fake `node.Network` that passes frames with true deadlines would have been shorter. It
would have left out deadline translation, health and member selection. The `clock-drift` mutant and the slow
failover below both live there.

**Steer frames at the sender, and streams separately.** A TCP stream cannot hold one frame and pass the next, but
scenario tests need that. Holding a frame at the receiver would need an expiry check in the harness, which would hide
the removal of the real one. A rule therefore holds a frame in front of `Mesh.Send`, and partitions stall bytes.

**Check invariants on decrypted traffic.** The oracle decrypts the phone-lighthouse layer with the group's key, so it needs no
hook in a router and does not trust the registry's account of itself. It is far more sensitive than the history.
Without the lease, 3 of 200 seeds rang a superseded phone, while 10 of the first 70 had an oracle violation. The five
rule mutants must still be exposed by a promise violation, because an invariant that restates a rule proves little
about the need for that rule.

**Model every registration as a write that never returns, and every reply as a read.** At the phone's API, one login
may commit any number of times, which leaves a model that accepts almost anything. On the wire each request is one
compare-and-swap. A write that would have no effect is illegal until a final operation, or the search would try every
subset of the outdated requests.

## What the search found

| Finding | How | Fix |
| --- | --- | --- |
| **A key rotation could strand a phone (P1).** At `activate`, a phone fetched the new directory from a portal and registered through a relay or spine that had not reloaded. It got a handle under the old key and took it for a new one. `retire` then made it unreachable for up to 18 hours. | 12 of 144,000 seeds; the fix alone cures all 12. The window is as long as the rollout: up to 4 s here, minutes for an operator. | 91597dd, with `TestPhoneLearnsOfANewKeyBeforeItsGroupDoes`. |
| On quiet links, each router found a silent neighbor only by losing a frame of its own, so successive retransmissions died on different links. | `TestFailover`: 43 of 93,448 attempts slow. | A retransmission probes all quiet links (a70484d), and avoids a member whose acknowledgment is late (d51500d): 15 of 93,468. |
| A leader with a stalled disk committed nothing for 2 s, although both followers had synced. Roaming phones missed calls. | `TestFailover`: 35 of 12,452. | The leader applies what the followers have synced: 0 of 12,452. |

Three fixes for the rotation were considered. A fourth stage that announces the generation after all routers use it
costs the operator a step during a seizure. Reloading portals last is a rule that nothing enforces. Registering again
at `retire` leaves a gap of up to a minute. The chosen one adds one byte to a registration, and needs no order.

The first 3,000 seeds found nothing, which is why the mutants matter: a search that finds nothing looks the same as
one that cannot. The rotation bug appeared only after key rotation was added to the scenarios, and at a rate that the
quick set would need about 120 runs to meet.

## A link that stalled for ever

In 1 seed of 10,000 (5630 at ec9c4eb) a lighthouse never rejoined. A partition just short of the link's timeout delayed a repair
until the receiver had forgotten the original's packet number. It acknowledged the repair, discarded it as a duplicate, and then held
every later control frame behind the gap, on a link that looked healthy. Control fragments are now deduplicated by their own sequence
numbers. Closing the link would also have worked, but heavy loss makes a receiver forget numbers too.

## The cost of a seed

The same 80 seeds on 8 CPUs of a busy machine, with equal counts of every event:

| change | CPU seconds a seed |
| --- | --- |
| None. The leak detector's map of all windows takes 24%. | 0.344, 0.347 |
| Open addressing in place of the map, a scheduler without allocation, GOGC=600. The misses of the CPU's cache remain. | 0.316, 0.337 |
| No table: one pass for each rule at the end of a run, through a filter of 256 KiB. GOGC=100. | 0.280 |
| The same with GOGC=400. | 0.260 |

X25519 is then the largest part, about 12%. Memoizing it would put a hook into production cryptography.

On protocol 3 a seed had grown to 10,000 messages and 22,000 link datagrams. Seeds 1 to 40 on one CPU of a busy machine, twice,
with equal counts of every event:

| change | CPU seconds a seed |
| --- | --- |
| None | 0.39, 0.39 |
| Timers and link datagrams without allocation, clock readings cached for an instant, and two passes of the leak detector in place of five (12% of the profile, then 7%) | 0.30, 0.32 |
| The same without asynchronous preemption | 0.30, 0.33 |
| The same with profile-guided optimization and GOAMD64=v3 | 0.33, 0.33 |

The hope was a factor of several, but the profile is flat. The largest parts left are the cores' own: X25519 and the links'
cryptography at about 9% each, and allocation at 9%. Replacing all cryptography would gain less than a third, and the search would
no longer run the production code.

## Wrong guesses

- `stale-lease` failed all 200 first seeds. The first version of a binding is acknowledged without a fence, since a
  replica that lacks it can only drop an invite. The oracle was wrong.
- The model failed 51 of 1,000 seeds, because a logout of an identity that never registered also begins a tenure.
- One seed deadlocked a group by wiping one replica while another had crashed before it first joined. That is two
  empty disks, outside the design's assumption, so a replica counts as stale until its first lease.
- More races per seed made the search worse at what they aim at: overlapping partitions left no quorum, so nothing
  was acknowledged. Seeds that exposed the lease and deadline mutants: 2 of 300 each with half of all steps enabled,
  5 of 400 each with a variable share, and 3 of 200 each with one race at the start and few others.
- Independent faults never exposed a replica that acknowledges before its fsync (0 of 400), because all three
  disks must lose the entry. A race that stalls them and cuts the power at the acknowledgment does (2 of 150).
- Removing the phone's memory of call IDs changed nothing in 400 seeds. The call table keeps an ended call for longer
  than a frame lives, so the memory matters only after an eviction, which these scenarios do not reach. That mutant
  was dropped; the phone's unit tests cover the memory.
- Without the rejoin rule, Raft's leader and an emptied follower reject each other's frames forever, and one search
  took 209 s instead of 9. A limit on messages did not help, because the frames grow. The limit is now in bytes.
- The linearizability check looked linear, and was not. Identical replies to a retransmitted request are concurrent
  reads, and after one wrong choice the search tries every subset of them. It hung 7 of 25 shards of the first long
  run, at up to 15 GB. Repeated replies are now left out, and the search fails at a step limit instead of hanging.
  One of the next 110,000 seeds (103820) reached that limit, with equal replies to 15 different requests. Leaving out
  every read that another implies made it pass in 0.2 s. The other seeds had passed, and were not run again.
- Comparing one window in 8 for leaks took 32% of the CPU. It is now one in 32, chosen by content, so that a window is
  sampled at every level or at none.
- Reduction works on scenarios with few steps (seed 170279 came down to two), and poorly on failover scenarios:
  removing a step shifts the network's random choices, and the miss goes away.

## Fuzzing

The one finding was in the audit: hexadecimal text after a separator and an odd digit was decoded at the wrong
alignment, so an identity in it went unseen (b4d0fe0). Two properties of `go test -fuzz` cost time. Its default
minimization can use a slow target's whole budget (17 executions in 20 s), so the script limits it to 20 attempts.
It also sometimes reports the end of `-fuzztime` as `context deadline exceeded`, which the script does not count as
a failure unless an input was saved.

## The model and the steps

It replaces only what the cores leave to their drivers:

| Part | Model |
| --- | --- |
| Clocks | Each boot has an unrelated origin. Three in four run at one limit of the drift bound, 500 ppm. They can be slewed by 10%, suspended and stopped. |
| Router links | Datagrams with delay, jitter and loss. A partition loses half of them, and delivers the others when it heals. |
| Phone links | Datagrams with delay, jitter, loss and duplication, behind a NAT. |
| Disks | A log of records with a delayed fsync. A crash keeps some unsynced records, and a power loss none. |
| CPU | Takes no time. |

It therefore cannot show overload, TLS and socket errors, or the on-disk format. The real-process tests and the
registry's disk tests cover those. Nor does it add or remove routers, force a group's recovery, or run two
processes of one router.

A seed determines a topology of 9 to 20 routers, network conditions, two to five identities, and a list of steps.
Each seed uses its own subset of the kinds of step, at its own rates.

| Group | Steps |
| --- | --- |
| Users | Call, answer, reject, cancel, update, hang up, cross calls, roam, take over, compete for a login, log out. |
| Phones | Reboot, power off, pause, a second process beside a paused one, NAT rebinding. Suspend and wake, with crashes in between and restored state. |
| Network | Drop, delay, hold or replay one class at one hop. Partitions in one or both directions. |
| Routers | Crash, power loss, pause, drain, a stopped clock (not of a portal, nor at both ends of one link), one router of each level at once, a whole group at once. |
| Disks | Empty, old, stalled, full. A group has at most one stale disk, as [the promises](../docs/promises.md) assume. |
| Keys | Short handle epochs, unequal wall clocks, rotation of a group's key. |
| Races | Combinations aimed at one binding, such as a held invite, a takeover and a lost notice to the old device. |

## Results of the first version, at 4edf4c1

`TestSeeds` uses all CPUs, and ends with the number of each step, phone event and router counter that it reached.
A seed replays exactly on the same commit. Any change to a core may give it another course, so a failure becomes
a scenario, not a fixed seed. In a trace, a message keeps its `#number` from hop to hop:

```
   5.785501 subscriber-2/1  start call 1 to subscriber-3
   5.785501 subscriber-2/1    sent invite #780 to portal-1-2, 770 bytes, crc 102717ea
   5.802719 portal-1-2        sent invite #780 to relay-1-1, 758 bytes, crc d41271f1
```

The quick set is 100 seeds. A seed covers two minutes of virtual time on average, and takes about 0.25 s of one AMD
EPYC core. Seeds 1 to 100,000, at commit 4edf4c1, cover 3,400 hours and break no rule.

With `-seeds 4000`, which runs 1,000 of these scenarios, 15 of 105,920 attempts are slow. Twelve of them meet a
router that can send but not receive. None meets a crash, a pause, a full partition or a stalled disk. The quick
test fails at 1%.

## A clock that stops during a partition

Seed 19402 at cea9c26 and ffaba52 violates `expired-invite`. A relay's packets to a spine are blocked from 8.3 s to 14.0 s, and the
spine's clock stops for 0.55 s at 9.1 s. The spine closes four other links within 2.7 s, but the blocked link has no round trip short
enough to reveal the stop. When it heals, invites pass with deadlines up to 0.43 s later than their age permits. No phone rang
twice in that run.

The first proposal was: once one link shows that this router's clock may have stopped, accept frames on each other link only after a
round trip that began since. Built on b33afc4, it left all three violations. The spine had probed the blocked link after the stop,
and the relay's reply was held until the partition healed, so such a round trip existed. It was merely too long to show anything.
[clocks.md](clocks.md#a-round-trip-that-proves-nothing) has the rule that does pass the seed.

## Faults that add up to a minute

`lost-hangup` assumes that no party is unreachable for 60 s, and short faults without a gap can break that. In seed 5772 at cea9c26 the
callee was paused from 2.6 s to 15.2 s, and its lighthouse group had no leader from 8.0 s to 66.7 s. The call ended 1.2 s after the
election. The explorer now counts a pause and a missing leader as an outage, beside a path that the phone knows to be lost (seed 27087).

In seed 22597 at 8659ef0 a callee hung up and suspended, so only the caller's probe could end the call, and two rules dropped every
in-call message of the caller for 84 s. The explorer had ended the outage at each pause of over 5 s, but a phone probes a silent peer
every 10 s. A pause of up to 20 s now counts if no message arrives in it and the next one is lost too. In seed 90269 at 6d19fdd a
call began in an outage that had already lasted 70 s, and only the calls that existed at its 60th second were excused. In seed 5343 at e5087d6 the
callee's group had no leader for 73 s, and the explorer stopped counting when the slot was assigned to another group, which could not get it.

## An alternative without a lease

In seed 85264 at 6d19fdd, after five cuts between lighthouses, one of them reached another group only at a member that was cut off
from that group's leader. Replication takes no detours, so that member had no lease and dropped the invites. Both transmissions of one call
took that route within its 2 s. df5f71c excluded such cuts from the path scenarios, which a reviewer rejected, because a route
existed. That is undone. A member without a lease now passes an invite, once, to one that has a lease.

## The traffic limit

Seed 62899 at cea9c26 exceeded the 64 MiB that end a run as an endless loop. It was none: its faults last 272 s, and a leader
retransmitted 3,700 rows every second to members that lost the chunks. Without the limit it sends 207 MB, at most 22 MB in 10 s,
rejoins within 2 s of the faults' end and breaks no rule. Raising the limit for long faults (97162ac) hid that waste, and was undone.
After a timeout a transfer now sends one chunk, and doubles the timeout up to 8 s. A member that loses every chunk of 8,192 rows for a
minute was sent 960 chunks, and is now sent at most 12 (`TestLeaderBacksOffWhileAMemberLosesItsChunks`).

## Mutants' rates when each was added

`TestMutants` builds the search with one function overridden, through `go test -overlay`. It passes if some seed
breaks a promise in the expected way; a panic does not count. It fails if the function no longer exists.

| Removed | Violation | Seeds of 300 that expose it |
| --- | --- | --- |
| Read lease | A superseded phone rings. | 12 |
| Fence | A superseded phone rings. | 16 |
| Deadlines | A superseded phone rings. | 5 |
| `age` rule | One attempt rings twice. | 20 |
| Call IDs in a suspension | One attempt rings twice. | 5 |
| One wake per suspension | One attempt rings twice. | 10 |
| Unslewed clock | An expired invite is accepted. | 6 |
| Lease only on older links | A superseded phone rings. | 5 |
| Fence from the commit | A superseded phone rings. | 6 |
| Demotion before one report suffices | An acknowledged registration is lost. | 18 |
| Waiting out silence | A connected call ends. | 9 |
| Distinct final messages | `declined` without a rejection. | 25 |
| `crossed` only with a ring | Neither call rings. | 15 |
| Withdrawal of offers | The descriptions differ. | 3 |
| Rejoin rule | An acknowledged registration is lost. | 20 |

The test tries up to 20,000 seeds, so it does not depend on any one. `-all-mutants` adds finer defects, such
as a missing drift margin or an acknowledgment before the fsync. The rarest of them is exposed by 1 seed of 300.

## Missed calls

The history now includes `missed`, so `rung-and-missed` applies to every seed. The only excuse is a process that started after the
attempt without its predecessor's latest record. The roll call also kills each phone that has a push token: the next attempt must ring
or be shown as missed, and the one after it must ring.

Seed 333 of the first 400 then showed a call as missed that had rung at the displaced device. The user had pressed login twice. The
first takeover committed without a reply, so the second met only its own binding, and the phone kept its evidence of another device
for each login. A login after the other device's logout had the same result. The phone now compares the new version with the last one
that it held, which differ by over a million exactly if the device changed in between or a takeover met a restarted leader.
Seeds 22228 and 23000 at 8659ef0 found the next case: a phone without a push token lost that horizon in a reboot. It now saves it.
In seed 57381 at e5087d6 a process without any saved version replaced a paused one, at a version below a million, and showed a call as missed
that the other then rang for. Such a process now treats every predecessor as another device. In seed 53212 a phone that was restored from an old record
showed a missed call again. That is legal for another incarnation, but the history names such a wake as the one that saved the record.

## The age query's mutant

A callee that accepts every age report rang twice in 1 seed of 2,003. As an ordinary step, a takeover at a hidden ring with delayed invites
exposed it in none of 300: in a run's middle the callee was often unregistered, or the caller at its limit of calls. As an opening race
with a delay of 3.25 to 6.5 s it also found none, because an invite that is delayed by 4 s has expired. With 1 to 3.25 s it is 1 of 300.

## A stall that outlasted the faults

In seed 17135, a wake could not commit during the roll call. Two of its group's three disks were in stalls of two minutes, which
`Heal` did not end, although it ends every other fault. It now does. The roll call's rule is unchanged.

## A version that only a notice shows

The model lets a takeover jump to a leader's version floor only if some reply shows that floor, on the argument that no phone could otherwise
expect it. Seed 619 at 09297e5 refuted that: a takeover committed without a reply, and the displaced phone, which was itself logging in,
learned the version from its notice. The floors of notices now count too.

## A key that the relay did not hold yet

In seed 98072 a phone had a directory with its region's next key generation, and registered through a relay that had not received it. The relay sealed under the
old key, and the phone, which believed its handle current, never registered again. It was unreachable once the old key was retired. The simulation hands a new
device the newest directory, but a phone that roams into a region just after that returns from an outage can do the same. A relay now refuses such a registration.

## 100,000 seeds of protocol 3

Seeds 1 to 100,000 at e5087d6 had four failures: 57381 and 15601 (fixed in the phone), and 53212 and 5343 (errors of the harness, each checked by a second reader).
At d2d0d77 all 100,000 pass, in 3,772 hours of virtual time and 40 shards of 2,500, and every mutant is caught.

## The mutant without deadlines became rare

Five seeds of 300 once exposed the removal of deadlines. After the latest changes of links, admission and call records, a search through an estimated 4,000 seeds found none, and took CI past its time limit.
Which change did that was not traced. `TestTakeoverWaitsForADelayedGrant` shows the same defect at once, as a ring of the superseded phone, so the mutant is now one of `TestScenarioMutants`.
The random seeds are therefore weak evidence about deadlines.
