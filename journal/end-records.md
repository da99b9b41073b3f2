# The end of a call

## Problem

At 42c8ca2a the end of a call existed only in its sender's memory, as the call's keys. Three mechanisms made up for that: ended calls kept their
keys for 15 minutes, in four classes with up to 21,600 entries; a phone that closed or suspended with any unconfirmed end started a new tenure;
and the lighthouses answered `gone` for that tenure, for 15 minutes. Every attempt that timed out counted as unconfirmed, so each cost a sleeping caller a registration.
The peer lost the reason, and after 15 minutes the end itself: a phone that closed without a network and logged in 17 minutes later left its peer connected for good.

## Design

The sender seals the end once and puts it into an outbox. The entry holds ciphertext and an address, so it outlives the keys, the tenure and, through the profile,
the process. A retransmission is *final*: the recipient's group commits it as an end record, and the commit is the receipt. An ordinary hang-up is confirmed
before its first retransmission, and commits nothing. An ended call keeps its keys for 29.5 s, in one list of 256.

| Case | 42c8ca2a | Now |
| --- | --- | --- |
| Rejection during the caller's outage, and then `Close` or `Suspend` | `timed_out` | `rejected` |
| `Close` without a network, and a login after 17 minutes | never ends | ends within 1 s of the login |
| The caller times out and restarts, and its callee has answered unheard | never ends | ends at the timeout |
| Hang-up or `Close` while the peer misses a key rotation | never ends | ends at the peer's return |
| Suspension after an unanswered attempt | one registration | none |
| Messages of an unanswered call of 30 s, from both phones | 5 with claims | 6 |

## Choices

**A timeout sends TIMEOUT.** The callee may have answered, and has no deadline then. The alternative was the new tenure. The message also turns a pending record
into a missed one, so a phone that wakes just after the timeout has its report within 1 s, where it took up to 10 s.

**A CANCEL without a session is stored by the leader,** if the record shows that the attempt may have rung. No grant follows a CANCEL, so a pending record needs none.
Its receipt cannot wait for a commit, because that would show whether the callee exists. A leader that crashes within one commit of the only CANCEL can lose it.

**A handle that does not open draws `resend`.** It drew a false receipt before, so that a peer could not prolong the repetitions by a bad handle. The phone now
changes to the peer's identity, for four transmissions. Sending every end both ways would have put hang-ups into the class that overload refuses.
A void commit also draws the receipt, because a peer can fill its own inbox.

**The profile holds a box, not the identity.** A seized handset shows that an end is pending, and the peer's lighthouse group. The price is that a saved end is lost if both its handle and
that group's key expire before the next login. It has no time either, so it expires by a count of 16 logins, wakes or roams.

**An inbox holds 1,024 ends.** With 16, as for calls, a gateway's outage lost the ends of all but 16 of its calls, since their senders no longer keep keys.
Ends that any member can send, by identity, still have 16.

**A refused attempt sends nothing.** A CANCEL for each would double the load that a portal refuses. Its entry is dormant until a callee responds or the phone leaves.
An attempt that had a receipt does send one, and the leader never refuses the first CANCEL of an attempt that it has admitted. That ended the stale calls of
[a burst](bugs/ring-outlasts-busy.md). The effect on overloaded routers was not measured.

**The probe interval is 50 s, not 60.** It equalled the bound of P5. A long call sends a fifth more probes.

## What failed

- **Deleting the new tenure altogether.** A group that is down stores nothing, so a phone that closed during the outage of its peer's group left that peer connected until
  its own next login (`TestUnconfirmedEndArrivesAfterCloseOrLogout`). The renewal stays for ends without a receipt, and no longer carries calls across tenures.
- **A new incarnation in place of the flag that renews a tenure** was rejected on paper: an earlier request that commits late then looks like another process.

## Not built

- **Storing the end at the sender's group,** which would answer the peer's next message with it. The receipt would then depend on no other group. That would replace the renewal, and
  end the repetitions that [mark the sender](bugs/group-outage-marks-phones.md) while the peer's group is down. But the peer would learn of the end up to 50 s after that outage, not within 10 s,
  and a peer that has missed a rotation cannot ask at all.
- **Saving a sealed HANGUP when a call connects.** It would end the calls of a phone that is killed and stays off for over 15 minutes. Every call would then write the profile twice,
  and the file's time would date it.
