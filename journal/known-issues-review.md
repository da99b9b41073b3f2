# Which known issues are limits

## Problem

Release 42c8ca2a listed 81 known issues as open bugs. A first triage called about half of them impossible to fix, or outside the fault model.
That label is cheap, and it ends the search for a fix. A reviewer (a model) who had written none of those arguments therefore tried to refute each one whose
effect is lost data, a lost call, a leak, or a wrong ring or answer, under protocol 4.

## The rule

| Option | Verdict |
| --- | --- |
| Whatever lies outside the fault model is a limit. | Rejected. A loss of all three disks is outside it, and group epochs still fixed one of its bugs. |
| Whatever has an expected-to-fail test is an open bug. | Rejected. Some of those tests contradict another test with the same input, so the list could never empty. |
| Such an effect is an open bug for as long as an idea remains untried. | Chosen for [docs/known-issues.md](../docs/known-issues.md). |

A limit keeps its expected-to-fail test. That test fails the run when the behavior changes in either way, and it shows what a fix would have to achieve.

The verdicts come from reading the code and the journal, unless they name a test that was run. None of the ideas below had been built then.
Those on lost disks and wrong clocks since led to [spine snapshots](spine-snapshots.md) and the [key clock](key-clock.md).

## Arguments that were refuted

These stay open bugs.

| Issue | The argument | Why it fails |
| --- | --- | --- |
| [A displaced device after a loss of all disks](bugs/displaced-device-restores-itself.md) | Every record of the takeover is destroyed. | Only because spines keep tombstones in memory. A spine cannot match one to an identity, so its disk could hold them. A spine's core has no storage yet. |
| [A reverted login](bugs/two-wrong-clocks-lower-version-floor.md), and a second ring after a misdated loss | After a restart of all spines only wall clocks order versions. | A spine could save each group's epoch. A saved clock lacks the downtime, but a value that is saved ahead of use is still an upper bound. Unreachable spines remain. |
| [A disk without a history ID](bugs/disk-from-before-data-loss.md) | The old formats store none. | The running group could commit a new ID once all members have upgraded. Every old disk would then belong to an earlier history. |
| [An incomplete table of an old release](bugs/damaged-checkpoint.md) | Distrusting old logs endangers a rolling upgrade. | All three members now upgrade together, so they could compare digests. Damage to the only copy remains undetectable. |
| [Stops that no neighbor sees](bugs/stop-with-all-neighbors-lowers-age.md) | No router can detect them. | True, but the callee's clock runs. Its claim already carries RINGING, so it could ring only at the caller's timely reply. A query to the caller cost a woken phone 0.7 s on wide-area links, with a p99 of 2.26 s against a target of 2 s. |
| [Repetitions of an end](bugs/retransmissions-mark-phone.md) | The end must be repeated until a receipt arrives. | The sender's own group could [store it](end-records.md#not-built) and send the receipt. An outage of that group remains. |
| [Retries during a group's outage](bugs/group-outage-marks-phones.md) | A phone without a binding must retransmit. | The prototype of a notice cut the mean share of marked phones from 49.9% to 1.0%. One of its two obstacles, routers of 569f4cb, is gone. |
| [A stopped portal's phones in the log](bugs/portal-loss-shows-in-log.md) | Exactly those phones must register. | They must replace a portal, which only the relay's handle names. Relays could map the old token to a new one until the next regular registration. That is state for each phone at a relay, and needs its own audit. |
| [A killed peer](bugs/rotation-strands-connected-call.md) | It has sealed no end. | It could seal one when the call connects. The obstacle is a write that dates the call on the handset, not a lack of information. |
| [A relay's handle of a wrong epoch](bugs/refresh-keeps-unusable-handle.md) | Epochs come from wall clocks. | They need not. An agreed counter has not been tried, nor has a check of the relay's epoch at each refresh. |
| [The subscription after a loss of all disks](bugs/data-loss-drops-subscription.md) | A refresh has no reply. | Spines now know when a group's history changes, so they could make the phones of all groups upload again. See below. |
| [A denial by wrong clocks](bugs/wrong-clock-without-a-majority.md) | Expiry needs real time. | A portal's clock could be the second witness that a new process lacks. See below. |

## Two fixes that looked small

**Retrying a denial in every state** needs only the removal of conditions in `handleDenial`. A new process has no clock but its own, though. A member who has really expired,
and whose phone is hours behind, would then wait for those hours in place of `ErrDenied`. Such phones are common, and a majority of routers that are weeks ahead is not. The change would
trade a rare wrong answer for a frequent one, so it was not made. The effect is smaller than was listed: a denial keeps the saved record, so a sleeping
phone rings at the next push (`TestPhoneWhoseWakeWasDeniedByWrongClocksRingsAtTheNextPush`).

**Answering a refresh that has restored a binding** would restore the subscription. Any such answer, and the upload that follows, shows a portal which phones belong to the emptied group, which
`TestPortalsCannotTellWhichGroupIsDownOrEmpty` forbids. The token in every refresh avoids that, at about 10 KB an hour, a fifth of a phone's idle traffic, and a resumed process
does not have it. An upload by all phones is 3 million registrations within 7 minutes, during a recovery. None was built. The call is no longer lost, only its ring
(`TestCallIsReportedAfterADataLossHasRemovedTheSubscription`).

## Arguments that stand

These are limits.

| Issue | What was tried against it | Why it stands |
| --- | --- | --- |
| [A phone's stopped clock](bugs/stopped-phone-clock.md) | The claim is a new round trip before each ring. | The pause can begin after the grant has arrived. The test still fails with claims. |
| [A proxy, a browser or a pause](bugs/traceable-websockets.md) | Cover traffic that hides a call in the byte count. | It would have to match a call at all times, in every idle phone. A paused process can neither send nor erase. Chromium on Linux was measured, and leaves no trace. |
| [A close without a network](bugs/end-of-call-arrives-late.md) | A lease on the call that the peer renews; a portal that keeps the end. | A lease ends live calls in an outage. A kept frame ties an address to a call for longer than 10 s. The part that could be fixed was: the end now arrives at any later login. |
| [A NAT that shortens its timeout](bugs/nat-shortens-timeout.md) | Records and pushes. | They remove the loss of the call (`TestNoCallIsLostAfterTheNATShortensItsTimeout`). No packet reaches a phone without a subscription until it sends one, so the ring stays late. |
| [A handset that is disconnected from ntfy](bugs/missing-and-extra-pushes.md) | Letting ntfy store the push; a later push for the report. | A stored push shows the times of calls. A late one wakes the phone at a time that a silent caller chooses. Repeated pushes cover a waiting caller, and the record covers the report. |
| [A full uplink](bugs/full-uplink-gives-timeout.md) | Withholding the new receipt, so that the caller ends as `unavailable`. | Any difference that the caller sees names the callee's region, and the leader would have to learn it first. |
| [A restarted softphone that accepts INFO](bugs/restarted-softphone-keeps-call.md) | A re-INVITE for softphones that send `Allow`. | The softphone of the test sends none, and its responses equal those of a healthy one in `TestRestartDetectionKeepsHealthyCalls`. Correct softphones would get a re-INVITE every 30 s for nothing. |
| [A softphone that ignores re-INVITE](bugs/ignored-reinvite-ends-call.md) | Ignoring that timeout. | It keeps the calls of restarted softphones, which send the same messages. |

Two issues of this kind no longer need an argument. Group epochs fixed the logout before a second loss, and a CANCEL now ends the ring that outlasted `busy`.
The limits whose effect is only a delay or a cosmetic fault were not reviewed.

## Later review

Of the ideas above, these have since been built: the [notice of a group's return and the upload of tokens](group-outage-notice.md), the [query of a silent peer](call-queries.md), and the portal's
time as the second clock of a login. Two open bugs became limits. Their arguments are those of the author of these fixes, and the [second review](#second-review) has tried to refute them.

**Two flooding members can evict a record.** A lighthouse must not learn who calls, so the record of a first-time caller and that of a flooder look alike, apart from the priority that each member
gets for two attempts in 130 s. An inbox is bounded, and two members can send 18,000 such records in 7 days. Whichever it drops can be the honest one.

| Idea | Why it is no fix |
| --- | --- |
| A label for each caller | It links a caller's calls at the callee's lighthouse. One for each pair shows who calls one phone again, and needs a proof that it was derived for that callee. |
| A token for contacts | It protects no first call, shows the lighthouse which calls are from contacts, and makes the caller's handset store whom it has called. A contact can be the flooder. |
| Random eviction, or a larger inbox | Both only raise the length of the flood. The present rule needs calls both before and after the victim's. |
| Waking the phone to drain its inbox | That happens. The case is a phone that is off. |

**The log's order bounds a round trip.** A ring needs its claim in the log, and a caller can put its own entries around it.

| Idea | Why it is no fix |
| --- | --- |
| Commits at a constant rate | Each entry's index then is its time, also in an idle group. |
| Hold every claim until a fixed time after its invite | That time must cover the slowest phone, which is 3.5 s, or it still shows the phones beyond it. |
| Encrypt the log, or shuffle it | A member must replay it in order after a crash, with keys that are on the same machine. |
| Earlier checkpoints | They shorten the 30 s, and each rewrites up to 672 MiB. A running lighthouse can time the phone in any case. |

## Second review

A reviewer (a model) who had written none of the code tried to refute the arguments below. A verdict rests on reading the code, unless it names a run.
No second ring and no stale ring was found within the assumptions.

### The first packet of a wake

| Argument | Verdict |
| --- | --- |
| A replayed, delayed or reordered first packet supersedes no location, and causes no ring. | It stands, also with wrong wall clocks and a restarted portal. The version decides, and only a frame with a real deadline makes an attempt live. |
| A lost handshake packet costs nothing. | **Refuted, and fixed.** The reply reached the other portal before its attachment existed, or a retry replaced that. It then stayed unregistered for the whole visit, which showed the wake in a dump and let outsiders evict it. Portals now keep such a delivery ID for 5 to 10 s (`TestBothAttachmentsOfAWakeAreRegisteredWhicheverPacketIsLostOrLate`: 5 of 6 cases failed). A second registration would have cost a commit and a fence. |
| The reserved attachment keeps P1. | It stands. A registration can be acknowledged before that handshake completes, as one with a single portal could before. |
| A portal keeps no copy, and its key dates nothing. | It stands, but was unchecked: the audit's phones had no wall clock, and so sent no first packet. They do now, and the audit searches for it (no finding in 800 wakes; `TestRetainedFirstPacketIsFound`). With a recording, the key also shows a past visit's spine group, and so whether its member is regional. |
| A provisional invite costs no ring. | **Refuted, now a limit.** A caller that receives nothing for 4 to 11 s can end as `gone`, where its held attempt would have continued. Dialing again under a new call ID would add a ring to the missed call, and was not built. |

### The acknowledgment at the commit

| Argument | Verdict |
| --- | --- |
| Only a current leader sends what the fence covers, and every earlier leader's lease was requested before the election. | It stands. All such frames pass `lookupUnderLease`. `TestTakeoverOutlastsTheInvitesOfADeposedLeader` pauses, stops, crashes, drains and partitions the leader; without the wait after an election, 10 of its 15 cases fail. |
| Leases and counters date no wake. | It stands for leases' lengths and counters: the audit guessed 5 to 10 of 200 woken phones in each of four runs, where chance gives 6.25. **Unexplained:** in 2 of 38 runs with six clusters on starved CPUs, the class of round trip told woken UDP phones from the controls. A third audit had a finding of that category. The controls log in together and then measure in bursts, which may be the cause. It did not recur when the values were logged. |
| A phone that has its commit needs only the acknowledgment. | **Refuted by an explorer seed, and fixed.** After a loss of all disks the group committed the retransmission with another tenure. The phone took that acknowledgment, and ignored every invite until its next registration (`TestLoginIsReachableIfItsGroupLosesAllDisksDuringTheFence`). |

### Lost disks and wrong clocks

| Argument | Verdict |
| --- | --- |
| A displaced device rings only if the spines lose their disks, are cut off or crash. | **Incomplete.** Tombstones leave once a second, so a loss within that second needs no fault of a spine (9 of 10 phases). The limit now says so. Delaying each takeover's acknowledgment would close it, for three disks that are destroyed in one second. |
| Without a spine's record nothing tells the runs apart; the same with wrong clocks; three disks return to backups. | They stand. The caller cannot help either, because it transmits only while it has no ringback. |
| A disk from before a loss, restored before the upgrade. | It stands. Those releases left no mark at any level. |
| No single source erases a key. | **Refuted, and fixed.** A sibling's clock entered the router's own through a dispute, which a starting router's first neighbor decides alone (`TestSiblingThatAlsoDisputesTheClockCannotEraseAKey`). |
| The three remaining cases of the key clock, and a disputed expiry. | They stand. Each has the same input as a run that needs the other result. |
| A spine's disk shows nothing forbidden. | It stands. It has no region, and matching a record needs a device's 64-bit ID. Its difference from the memory dates a takeover to one interval, without saying whose or where. |

### Calls

| Argument | Verdict |
| --- | --- |
| Two flooders can evict a record. | It stands. A limit for each pair needs a label, and 16 calls in a week are within any limit for each caller. |
| The log's order bounds a round trip. | It stands. It adds knowledge only for an ignored caller, since any other can time the phone. |
| A query shows no more than an invite. | **Refuted, and fixed.** A callee's query gave its certified name to the caller (`TestQueryOfACalleeDoesNotShowItsCertificate`). |
| A paused registration always gets its notice. | It stands for one failed group. A spine that lagged behind a second group's outage paused phones for 6.5 minutes, which its count in the refusal has fixed. Two changes that leave the count's parity as it was were a limit, until [an epoch in two spare bits](group-outage-notice.md#two-changes-at-once) showed them. |

### Relaxed checks

| Change since 42c8ca2a | Verdict |
| --- | --- |
| `ringback-without-ring`, `superseded-ring`, `unacknowledged-ring`, `repeated-event`, `rung-and-missed` and `lost-call` for call records | Each is as strict as its new guarantee. The roll call is stricter. |
| `stale-lease` only for leaders; the floor of a first login; no deadline at the phone for a provisional invite | As strict about rings. `live-invite` and `ungranted-ring` still see every frame and every ring. |
| `lost-hangup` after a cut | As strict, since it applies only to calls across that cut. |
| The oracle starts anew after a loss of all disks, and the checker waives P2 for 15 minutes. | **Too weak** now that tombstones are a guarantee: no seed could show a displaced device's ring. The new rule `displaced-ring` does. Without tombstones it found 2 violations in 317 seeds. With them it found one ring in about 1,000 seeds with a loss, and now permits that: a device that had missed its displacement took over again, kept its tenure, and rang before the acknowledgment. |
| The audit counts a route beside a call record only if it is a party's. | As strict, since any entry has other phones' rows. Its callers are awake, though. A sleeping caller of the callee's own group can have its row in the entry of the record, which the threat model now says. That was not run. |
| 13 s in place of 11 s to register after a group's return; one equal notice to all phones after a loss; 40 commits a second | Accepted. The first is an ordinary retry interval, the second shows no group, and the third is a cost. |
| A box's tag of 72 bits, later epochs that open, merged pushes, retries after `overload`, and the counts of frames and commits | None hides a ring, a report or a leak. They were judged by their descriptions, and not rerun. |

## Stops without a witness

This open bug became a limit. The argument is a model's.

**Claim.** Suppose that a woken callee rings without a message that its caller has sent in response to that wake, and that safety does not rest on wall clocks. Then some stop of the routers causes a late ring.

Take two runs of a network in which no other phone is awake. In the first, the caller sends an invite at time `t` and waits, and the callee wakes and rings. In the second, the caller sends the same bytes at `t - T` and
then loses power, and all routers stop from the invite's arrival until `t`. By its own clock each router has the same state and the same input in both runs, until the caller's next transmission is due. The callee is a new process, whose monotonic
clock has no earlier reading, so its input is the same too. It therefore rings in the second run, `T` after the attempt has ended. No rule at a router or at the callee can depend on a suspicion, because nobody has one.

A fix must give up one of the premises, or add a witness.

| Option | Why it is no fix under protocol 4 |
| --- | --- |
| The callee rings only at the caller's reply to its RINGING. | It is safe, and is another protocol: it removes the claim with a wake's registration, and the refresh that replaced the query to the caller. That query took 534 ms on wide-area links, and 0.7 s for a woken phone, whose p99 became 2.26 s. The target is 2 s for 99.9%. A caller that is briefly out of coverage would also lose its ring. |
| The invite states the caller's wall time, and only a callee whose clock contradicts it asks. | It fails if the two errors cancel the stop. The time is a fingerprint of a caller that withholds its ID. A modified caller finds the callee's clock error by bisection, and a portal sees that error in the first packet of a wake, which links the identity to an address. |
| Routers compare their wall clocks. | Those of a paused host stop too, and are corrected after the frame has passed. |
| Awake phones report a stop to their portal. | The runs above have none. A portal cannot authenticate such a report, so one client could make all routers discard their invites. |
| Quarantine every link that cannot be compared. | It closes only the two cases with a rebooted or first neighbor, and not the runs above. Each start of a router would take 10 s longer, which [has turned waiting attempts into missed calls](bugs/stopped-clocks.md). |

The effect is one ring for an attempt that has not rung, under the binding that is current. It ends at the caller's CANCEL, at `gone`, or at the attempt's timeout.

Seed 118876 of the explorer at a1934f90 is such a stop. A lighthouse had booted 0.2 s earlier and had links only to two spines, which stopped with it and with both relays for 8.5 s. It then copied the expired invite to siblings
that had booted meanwhile, before the spine's report of the stop arrived on the same link. No phone rang. The explorer generates such stops, so `expired-invite` now does not apply during one or for 10 s after it. `late-ring` still does.

## A group that fails between the receipt and the record

This was listed as a limit: a call to a phone that is off was said to end as `timed_out` without a report, if the group failed in the second before the record's commit. That is not what happens. A caller counts its
11 s from the *latest* receipt, and refreshes every 3 s, so the attempt ends as `busy` with `unavailable`, like one that starts a second later (`TestCallerGetsBusyIfTheCalleesGroupFailsBeforeTheRecordCommits`). If the group returns
before that, it asks for the whole invite and commits the record (`TestCallIsReportedIfTheCalleesGroupRestartsBeforeTheRecordCommits`). A caller that cancels or times out within the 11 s leaves no record, with or without the receipt, which no
application sees. The entry was removed, and the product did not change.

## Third review

A reviewer (a model) who had written none of the code read the designs since a1934f90. A verdict rests on reading the code, unless it names a test.

### Stops without a witness

The claim stands as stated, but it covers only a woken callee whose wall clock is ignored. The callee of all three tests is awake.

| Case | What the argument misses |
| --- | --- |
| An awake callee, and all routers stop | That phone is a witness: `handleKeepaliveReply` finds the stop of its portal's clock, and today only replaces the attachment. The objection to its report does not apply, because it can act alone. It could ask the caller before it rings, for as long as the stop has lasted. No other call would take longer. |
| A woken callee whose clock agreed with the portals' at its last visit | The portal's answer to its first packet shows a wall clock that is behind by the stop. It could then ask too. That needs no time of the caller, so the objection of a fingerprint does not apply. |
| A rebooted or first neighbor | The table above says that a quarantine closes these two tests. It was rejected for its delay, and not as impossible. |

What remains is a woken callee, and a host that corrects its wall clock before the frame passes. The rest has untried ideas, so by this page's rule the entry is an open bug again. None was built.

The explorer's exemption matches the stated assumption. It covers every router during such a stop, and not only the frames that have passed a stopped one. `late-ring` still judges each ring.

### Other arguments and designs

| Argument | Verdict |
| --- | --- |
| A group that fails between the receipt and the record loses no call. | It stands. |
| A phone must register if both named portals stay down. | It stands for this design. The fourth option of [redirects](redirects.md#options) would close it, and it needs two failures at one level. |
| A stated delivery ID costs only first transmissions. | **Refuted, and [fixed](redirects.md#details-that-the-design-needed).** A portal's dump has each address with its delivery ID. Whoever later attached with that ID got the invites of that phone, and so linked its identity to the address without a running router (`TestDeliveryIDFromADumpAttractsNoInvite`). |
| Only a current member can have an attachment marked as registered while all groups run. | **Refuted.** A spine grants a redirect for any uplink handle, and knows no revocation. It is listed in the known issues. |
| A referral does not identify its operator. | **Incomplete.** Its box is not bound to the blinded key, so a caller can send an ordinary invite in it, and test whether a suspected address answers. |
| A withheld caller stays withheld at a hotline. | **Incomplete.** The caller's choice among a referral's routes depends on its home and its group, and the referrer chose those routes. They now [follow from its address](hotline.md#who-calls-whom), which leaves the home and one bit. |
| The directory's key, the member pass, a refresh in place of an invite, held claims, provisional refreshes and frames without a route cause no stale ring, and leave no new trace after 10 s. | They stand. The flag of a duplicated confirmation or claim showed a lighthouse and the peer whether the link is thin, which was fixed. |

### Relaxed checks since a1934f90

| Change | Verdict |
| --- | --- |
| Higher limits in `TestCallsRingInTimeAcrossTheFaultsOfACrisis`; `FuzzDocuments` validates no derived bootstrap file. | **Too weak, and restored.** Eight seeds had 0, 28 and 1 late calls of 3,200, within the earlier limits. |
| `displaced-ring` exempts a first login, and `lost-call` a push that was requested before the attempt began. | Accepted. That device has registered last, and such a push proves no record. |
| Acknowledgments wait up to 15 s after a leader's failure. | Accepted. None leaves before its fence. |
| The test of preconnections opens its own pair. | Weaker. The choice has moved to TypeScript, where no test checks it. |

## Two entries that were examined and not fixed

The arguments are a model's, by reading. No second reviewer has tried to refute them.

### Stops of many routers' clocks

The third review proposed that an awake callee which sees its portal's clock stop asks the caller before it rings. That is safe, and it would close little.

| Case | Does the callee see the stop? |
| --- | --- |
| All routers stop, and the callee is awake (`TestStopOfAllRoutersDoesNotExtendACallersDeadline`). | Yes. |
| All routers stop, and the callee sleeps, as nine in ten do. | No. It has no earlier reading of the portal's clock. |
| Lighthouses and spines stop, or spines and relays (the other two tests). | No. Its portals keep running. |

The first case needs every router of the path on one paused host, and an invite that an access network holds for longer than its lifetime. No existing message can serve as the question. A refresh and a fragment are not bound to anything
that the callee has sent, so they may be as old as the invite, and a caller takes any other record for a ringback. The fix is therefore a new exchange before the claim, with its own state at both phones and its own traces at a portal.

The other two tests need a router to withhold older links' invites from each link that it cannot compare, for 10 s. After a restart of a whole group that adds 10 s to its outage, which is a common fault, to prevent one late ring after a rare one.

Neither was built. The entry stays an open bug, because both are possible. A deployment that keeps the members of a group on different hosts meets the promises' assumption.

### A revoked member fills a portal through redirects

A spine cannot tell a revoked member's uplink handle from any other, so a fix can only bound what one handle obtains.

| Option | What a former member can still hold |
| --- | --- |
| A spine limits the grants for each handle. | Any number of attachments, more slowly. An attachment stays registered for as long as its keepalives continue. |
| A relay accepts two delivery IDs for each handle, by a pseudonym in the grant. | Two more for each handle whenever those entries expire, every 10 to 20 minutes. |
| The registration commits to its two delivery IDs, and the relay checks the successor's. | Two at every portal of the region for each handle. It adds 8 bytes to each registration, and changes the key of every frame. |

A member may register 8 times a second, and each registration gives a handle and two registered attachments. In 18 hours that fills a portal without any redirect, and a revocation evicts none of them. So each option only makes the attack
slower to prepare. Replacing the spine groups' keys voids all handles at once. The entry stays a limit.
