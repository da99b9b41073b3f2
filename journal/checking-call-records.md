# Checking call records

## Problem

Protocol 4 moves the decision to ring from the phone to a commit at its lighthouse group. Four rules of the history checker
described the old mechanisms: a ring preceded each ringback, a report came once, and a push promised a report only within the
hold time. A history is recorded at phones, so it cannot show the commit on which the new guarantees rest.

## Options

| Option | Result |
| --- | --- |
| Lighthouses log their commits into the history. | Rejected. A log of calls by identity and time is what a router must never write. |
| A `receipt` event at the caller proves that the group has the attempt. | Not built. A receipt precedes the commit and is the same for unknown identities, so it needs the same exceptions as a push. |
| The history checks what a push or a ringback proves, and the oracle checks the commits. | Chosen. |

The history's `lost-call` is due only after a fetch that no fault came near. The oracle has no such exception: it reads every
replica's inbox four times a second and at each delivery. At the end of each test and seed the holder registers once more, and its inbox
must empty. Each committed record must then have rung, have been reported, or be counted as dropped.

The oracle takes the registry's word for what is committed. The mutants `copied-records` and `moved-records` show that a record
which the registry loses is still noticed, because the oracle has seen it before.

## What the review of the design found

The design was reviewed against the promises before any of it was written. These schedules were answered in the code:

| Schedule | Effect | Rule now |
| --- | --- | --- |
| A conditional change is replayed over a newer copy of the table. | Replicas diverge, and a call rings twice. | Each range of a copy carries its log position. |
| A CANCEL has no nonce, and neither has a record from a lost history. | `missed` for a call that rang. | Nonce zero never matches. |
| A flood evicts a pending record, whose retained ID reads as acknowledged. | A full inbox prevents a ring. | A retained ID keeps its state. |
| A CANCEL is repeated for longer than the call's ID is retained. | `missed` for a call that rang. | Only a first fragment creates a record. |
| A displaced device fetches or acknowledges records. | It reads or erases reports. | A fetch needs the tenure, and the fence covers it. |
| A device takes its identity back, is killed during that fence, and wakes. | It rings while another is the acknowledged one. | The phone compares versions with its last acknowledged one. |
| The invite of a wake's claim is lost, and the phone suspends. | No ring and no further push. | The leader delivers it again before it confirms. |

## What the search found

The first 100 seeds ran within a minute of the three cores meeting, and 94 passed.

| Finding | Seeds | Fix |
| --- | --- | --- |
| A dial to a peer whose call was being claimed ended as `crossed` at once. If the claim failed, neither call rang. | 158 of 3,000 | The dial yields only at the ring. |
| An attempt counted as crossed, and was erased without a report, although the phone's own call then failed. | 2 of 3,000 | Only the own call's ringback marks it. |
| That ringback also marked an invite whose caller had left 22 s earlier. | 1 of 4,000 | Only an invite whose caller still transmits is marked. |
| A process sent BUSY and was killed before its release committed. Its wake rang under a new handshake, which the caller could not open, so an answered call never ended. | 1 of 4,000 | BUSY follows the commit. |
| A follower passes invites and claims to its leader on the direct link, also if that is a second slower than a detour. | 6 of about 8,000 | It takes the detour through the third member. |
| An acknowledgment of *n* dropped records was repeated after *n* more were dropped, and erased those too. | 1 of about 5,000 | The inbox retains the request's ID like a call's, and a phone that discards the request reads the count anew. A cumulative count would also have worked, but changes the wire and storage formats. |

Four kinds of failure were the harness's. The oracle held a new leader's delivery of a copied attempt to the lifetime of one frame. Four faults that alternated between the two parties delayed a hang-up by 97 s, and the explorer
measured outages for each phone; it now measures them for each call. A loss of responses followed by a silence left less than one
retransmission of a hang-up's minute; that loss now spares connected calls. The history's `lost-call` did not know of an ignored caller.

## Tests that had stopped testing

A stale invite no longer rings, because it gets no grant. Every scenario of a stopped clock that asserted "no ring" therefore
passed with its safety rule removed, and so did three known issues. A caller's timeout now also sends a CANCEL, which overtook
the delayed invite. These scenarios now require that the phone accepts no stale invite, and their callers lose power.
With that change all three known issues fail again, one of them with a grant in place of the invite.

The scenarios in which a stopped lighthouse keeps its lease still pass without the links' quarantine. Only a leader delivers, and
one that reaches no follower stops serving after about 0.35 s, before a relay has redialed. The explorer's mutants cover those rules.
For the same reason, and because a replaced leader can commit no claim, four minutes of search without the lease rang no superseded phone. The
mutants `lease` and `stopped-lease` are therefore exposed by the oracle, as invites for an earlier binding.

A mutant that withheld every grant was not exposed at first. The callee asks for a refresh when its grant is late, and that invite
carries its nonce, so it rang. The mutant now withholds both.
