# The phone's side of call records

## Problem

At 42c8ca2a a phone inferred whether an attempt had rung: from the invite's age, two horizons, and call IDs in its profile. One attempt could be in
nine containers. A killed phone could prove nothing, so it did not ring for a waiting caller: 0 of 300 attempts rang in the measurement below.

## Design

A phone rings only at the arrival of a delivery that shows a committed claim with its own nonce. Package `phone/incoming` has one table with one
state for each attempt, and one invariant: a ring stays in the table until its acknowledgment is committed, or the nonce changes. "The record has my nonce, and I
have no ring for it" then proves that the attempt did not ring, which is what permits the report `missed`.

Virtual time, the wide-area delays of `addWideAreaDelays`, 1% access loss, a push delay of 500 ms, 100 calls in each of three seeds. The cells are
milliseconds from the dial, as the range of the three medians and the worst 99th percentile.

| Callee | Ring, 42c8ca2a | Ring, now | Ringback, 42c8ca2a | Ringback, now |
| --- | --- | --- | --- | --- |
| awake | 351-352 / 679 | 773-802 / 1,155 | 747-757 / 1,120 | 783-802 / 1,155 |
| suspended | 1,291-1,320 / 1,619 | 1,190-1,269 / 1,541 | 1,686-1,691 / 1,981 | 1,602-1,616 / 1,947 |
| killed | never | 2,241-2,261 / 2,541 | never | 2,592-2,608 / 2,923 |

The price is the awake callee's ring, which is one round trip to its lighthouse later. The caller sees 35 to 55 ms of that.

## Choices

**A claim in progress is a call.** A separate claim state machine would have needed its own retransmission, refusal tags, reaction to a roam,
reservation of room, and a way to end the attempt for a caller that has ringback. `stateClaiming` gets all of them from `call`, and only withholds events.

**A claim pauses 9.5 s after the last delivery.** At first it gave up then, which ended waiting calls as `gone`. Three other ways to keep it were considered:

- Forgetting the attempt loses the session. A caller with RINGING accepts no other handshake, so the phone would ring for a caller that cannot read its answer.
- Giving the record back as pending would let another process claim it, but a record's state would no longer only rise, on which moves and copies rely.
- Forwarding RINGING_REFRESH without a grant would save up to 10 s, but gives a ringback to a caller whose attempt may never ring.

A paused claim is a call that is not active, like an ended one, so it has no timer and takes no room. Its record returns at the next fetch, which a suspension also causes. If that shows the phone's own claim and a
silent caller, that caller may have a ringback. The phone therefore resumes the claim once more, and releases it only if the caller does not respond to RINGING_REFRESH.
A suspending phone releases it at once, because asking [marked it for 24 s](bugs/late-frames-mark-callee.md).

**Which wake may ring at its commit.** The first idea was a flag in the saved record, cleared at a takeover. A takeover that commits before the record is saved
defeats it. The record now holds the last acknowledged version, and a takeover shows as a gap of at least 100,000 from it, whatever was saved.

**The caller accepts a second handshake until it has RINGING.** A killed callee may have acknowledged fragments under a session that its successor
lacks. The caller keeps its ephemeral key and repeats its first Noise step for another response. The callee can therefore forget any undecided invite, which
removed the tombstones and the list of sent refusals.

**A retired signer.** A record that stays until its signer is listed is lost if that signer was retired, and a forged one causes a fetch at each
registration for a week. Erasing it loses a real call. The handshake proves the caller's key without a certificate, so after 5 minutes the phone reports the
address without a name. Any member can make such a key, so the report at first had to pass the screening of a withheld call too. That erased real calls at every phone that had blocked anybody,
and was removed. A list of retired signers in the directory would tell the two apart, but a recovery of the authority would have to rebuild it.

**No release by a timer after the caller's silence.** It would send a frame at a time that the caller chooses. An awake phone that was still undecided
when its caller vanished therefore gets that report at its next fetch or refresh, up to 7.5 minutes later. 42c8ca2a showed it at the attempt's timeout.

## What failed

- **RINGING silences the caller, and the grant's lifetime follows the caller's last transmission.** With access round trips of 2 and 3 s the grant always
  expired on its way, and the caller had a ringback without a ring. RINGING_REFRESH asks for one more refresh, whose delivery shows the claim. Sending it with every
  repeated claim added traffic on thin links, so a fast phone waits a second.
- **Expediting an invite after an outage**, by adding `stateInviting` to `expediteTransmissions`, repeated every first invite: the first packet to an idle phone looks
  like the end of an outage. It applies only to an attempt that is 3 s old and has no session.
- **Ending a dial that crosses a claim at once** left the user with neither call if the claim failed (6% of the explorer's seeds). The dial now waits for the claim.
- **Dropping the report of every crossed attempt** lost calls when the phone's own attempt failed, and again when the user called back later. Requiring the own attempt's
  ringback still lost a call back after `Ignore`. Only the caller knows that it has yielded, so its CANCEL now says so.
- **Sending BUSY together with the release.** If the phone was killed before that commit, its successor rang for a caller that had discarded its keys, and stayed in the
  answered call. A refusal now follows the commit. The phone first waited for that itself, which cost a round trip; the leader now holds the refusal. Keeping every refused attempt open at its caller would have cost a registration at its next suspension.
- **Dense refreshes with loss repair** queued about 20 KB for a callee at 20 kbit/s, behind which its grant expired. Those of the first 2 s are now best effort.
- **A fixed timeout of 11 s for a receipt** ended attempts on the slowest path after two lost transmissions. It is now at least three path timeouts and a round trip.

Thin links needed two more changes. These are seconds until both ring and ringback for an offer of 16 KiB at 10 kbit/s, as the median and the worst of ten seeds. Each row includes those above it,
and the last also includes the lighthouse's change to best-effort receipts.

| | Thin caller | Thin callee |
| --- | --- | --- |
| 42c8ca2a | 21 / 24 | 30 / 33 |
| with claims | 35 / 47 | 29 / 31 |
| no timeout while the phone's own link still holds fragments | 20 / 35 | 29 / 31 |
| the first fragment is repeated after 6 s of silence, not 3.5 s | 20 / 22 | 25 / 31 |

An answer of 5,800 bytes to a caller at 10 kbit/s still took 40 s in two of those ten seeds, against at most 14 s at 42c8ca2a. In the one that was traced, its
fragments filled the link until keepalives timed out and the caller replaced a portal. A keepalive now waits while packets arrive on a thin link, and the worst of 40 phases is 14 s, where 3 of 20 took 31 to 63 s.
