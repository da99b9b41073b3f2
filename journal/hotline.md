# A hotline: referrals, tickets and a standby

## The problem

An address is one device. With 30 operators and 200 callers, the SIP gateway connected one call. A dispatcher on the SDK hid the caller from the operator, and its queue ended with the attempt's 120 s.

The requirements pull against each other. The operator must see the caller's verified name, the caller must not learn the operator, a withheld caller must stay withheld from both, and a
connected call must keep its signaling when the hotline is gone. Asterisk's `app_queue` and FreeSWITCH's `mod_callcenter` gave the policy: least recent agent first, several head callers served at
once, wrap-up time, a pause after unanswered rings, persistent members, a maximum length and wait, and an end when no agent is left. Both bridge the call themselves, so they gave nothing for the rest.

## Who calls whom

These were compared on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| The hotline bridges two calls. | A crash loses the hang-up and the ICE restart. The name is the hotline's word, and it sees both descriptions. |
| The caller dials the operator's address. | The caller learns it. |
| The operator dials the caller, withheld, with a token. | It needs the caller's address, so a withheld caller is impossible. |
| The hotline passes its peer handle on. | A handle is sealed by the hotline's group. Routers would need a new function. |
| The hotline calls the operator for a one-time key, and passes that to the caller. | It adds a call's setup before the ring. A service worker cannot answer that call, so a sleeping browser would ring twice. |
| The hotline blinds the operator's key, and the caller dials that. | Chosen. |

The invite's box already hides the callee from everyone but its group, and anyone can seal one. What remained was the Noise key. A factor from the secret of hotline and operator blinds it without the
operator's help, and without giving the hotline the private key. That matters: with a callee's private key one can forge any caller to it.

The operator finds the key by a second trial decryption, so the invite needs no new form, which a lighthouse could read. The call ID is the only cleartext that can salt the factor, so the hotline chooses it.

Most of the hard promises then follow from P3, and need nothing of the hotline: one connection, no ring for a caller who has left, a push for a sleeping operator, a preview in a service worker.

A referral must not ring twice. The inbox remembers a call ID for only 130 s, and phones have no trusted wall clock, so the note has a serial number, and the operator keeps the last one.

The price is that a modified caller sees the operator's group and home. Always routing through a transit group would hide the group, but not work in a region that is cut off.

A review found two more. The caller skips its own group among a referral's transit routes, so a callee that chose those groups could find a withheld caller's by trying each. They now follow from the hotline's address.
And nothing binds a box to the blinded key, so a caller can confirm a guess of the operator. The operator's phone never sees the box, so only its lighthouse could prevent that. It remains.

## Waiting

| Option | Result |
| --- | --- |
| Each caller polls by a short call. | 2,000 polls a minute are 33 commits a second, and most of the callee quota of 80 invite frames a second. The hotline cannot reach a withheld caller in between. |
| An ordinary connected call. | Its probes need 43 of the hotline's 100 frames a second, and a restart shows only after 47 s. |
| A connected call whose intervals grow with the position. | Chosen: under 30 frames a second, and the head notices a restart in 3 s. |

The check is the one-way record that a ringing call already uses. The lighthouse answers it with `gone`, so it costs the hotline's quota nothing. A first draft let callers dial again when the hotline
fell silent. By calculation that is 200 invite frames a second at a dead hotline, so callers now wait for `gone`.

Two guesses about the quota were wrong.

- The steady rate was within it, but a pause of the hotline for 15 s made its phone roam and probe 2,000 calls at once. The portals dropped 3,331 frames. Probes after a roam or an outage are now spread.
- Callers beyond 20 a second were first deferred, so that their phones retransmitted. That ordered a burst by its retransmissions: of 200 callers who dialed 10 ms apart, one was 94 positions off. They now
  join at their ring, which costs one frame, and only the answers are paced. The same run then had at most 4, and one with 1 ms between callers 27 in place of 78 (single runs on a loaded machine).

## Order after a crash

A signed ticket alone lets a modified caller return to the head for an hour, and does not tell a new process who is missing. A stored list alone loses the callers of the last write, and everything at an
instance without state. The hotline has both: the list says whom to wait for and which tickets are spent, and the ticket covers what was not stored.

While an earlier caller is missing, nobody behind it is served. Reserving only one operator for it would be faster, but the order would then be approximate. The wait is bounded by that caller's position.

A run whose routers starved for 200 s showed that an outage needs the same care as a restart. The hotline referred 30 more callers every 5 s, none of whom confirmed, and then served whoever responded first: the
caller at position 147 rang first. It now tries one caller at a time while nobody reaches it, and a caller who returns from silence waits for the silent ones before it.

## Callbacks

If the operator called the member, that call would have to show the hotline's identity. That needs a delegation in the invite, in its reports and in previews. Instead the hotline itself rings the member,
who then joins the queue at the request's position while an operator is held. Nothing else is new, and an unanswered callback takes no operator's attention. The member hears a ringback after answering.

A withheld caller cannot ask for one. A blinded address of the caller would allow it, but its box ends with the next key rotation, and a callback may wait for days.

## The standby

| Option | Why not |
| --- | --- |
| A shared directory with a lock | It needs a replicated file system. |
| A TCP link between the instances | It needs open ports, and a partition of that link looks like a failure. |
| A call from the standby, as another member | Chosen. It fails exactly when callers cannot reach the hotline, and the network's takeover is the fence. It costs a membership. |

Two instances have no quorum, so each may run alone. Their tables therefore merge by a maximum, in which a callback outranks a departure. A callback may then be late, or made twice, but is not lost.

The maximum has a trap: an isolated instance also writes. The first version counted its callers as gone after 5 minutes of silence, and used up its callbacks' attempts, and both would have outranked the
standby's records. Absence now counts only while somebody reaches the hotline, and an attempt only if the phone was online.

A timeout alone is no evidence: the standby's own outage gives one too, and its pending login would displace a healthy instance at the repair. It therefore needs a refusal of `Resume` just before and after.

The state is one record of the profile, written whole. bbolt would write less, but the profile brings encryption and wiping, and a full queue is only 30 KB.

## Tests

The property test catches each of eight defects that were planted in the queue, such as a reversed order or a missing hold after a restart. It found one real bug, an accepted callback that lost its operator to a delay of the earlier call.

A first `Suspend` waited for the operator's report before it started, so a later `Resume` could overtake it. Reports are now auxiliary calls, for which the suspension itself waits as it does for a hang-up.

Nine runs of `BenchmarkTeam` at once, with 2,070 phone processes on two CPUs and one disk, starved and gave no result.

## Switches

`Options.ServesHotline` is off for every phone but the hotline's. Without it, a mistyped `sign-in` would ring a person every minute with a binary description.
