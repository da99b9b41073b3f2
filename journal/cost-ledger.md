# The ledger of a call, and what stands between it and the cost gates

## Problem

[Fewer packets](call-traffic.md) and [less CPU time](cpu-per-wake.md) left `sleeping-cost.toml` at 0.52 of protocol 3's access packets and 0.88 of its CPU time, where the gates are 0.5 and 0.8. Saturated routers
connected half as many calls between awake phones. I counted where packets and time go, and tried the largest items that cost no promise. [The manual](../docs/performance.md#cost-of-a-call-between-sleeping-phones) has the resulting figures.

## Access packets

`TestLedgerOfACallBetweenSleepingPhones` has fixed durations and no loss, and showed 42.3 packets where the workload had 47. So I counted by call site in the phones of `mist sim`, at 60 calls/s with 8,000 phones, on a busy machine.
An attempt has 1.8 wakes, and 0.88 of the attempts connect. The floor is that of one attachment for each wake, without loss.

| Packets for each attempt | Before | After | Floor | Why the rest stays |
| --- | --- | --- | --- | --- |
| Handshakes | 7.3 | 7.3 | 3.6 | P1 needs two attachments. |
| Frames, with their copies and retransmissions | 22.9 | 23.1 | 16 | The copies save a ring that meets a loss or a dead portal. |
| Acknowledgments by themselves | 7.2 | 5.5 | 0 | Each belongs to a ring or to the ANSWER. |
| Keepalives and their replies | 4.6 | 4.6 | 0 | 2.7 of them [replace the handshakes' round trips](bugs/handshake-marks-repair-policy.md), which would date the attachment. |
| Leases and NAT refreshes | 1.2 | 1.3 | 0 | A lease must not show the wake. |
| Detaches | 3.7 | 3.7 | 1.8 | A portal would otherwise keep the address for up to 164 s. |
| Rarer kinds | 0.5 | 0.5 | | |
| **Sum** | **47.4** | **46.0** | **about 21** | |

**Wrong guess:** the standby first packet and the caller's watch of its portal had added packets. The first adds bytes to a handshake that existed before. The second took 0.06 keepalives, because the receipt arrives within 750 ms.

**The first ACK is now best effort** (89e8359c), like the confirmation of a hang-up. That removes two acknowledgments from each connected call. A lost ACK now costs a retransmission of the ANSWER, and the gain is 1.0 to 1.4 packets. The whole workload has no run just before the change, and takes as many after it as 68b264eb did.
At 1% loss on each access link, the callee of one call in 50 learns about 1 s later that it is connected. I had the same objection as [before](call-traffic.md#not-built), until I checked that neither the web phone nor the SIP gateway holds
media back for the ACK. An application that starts its media only when `Answer` returns does lose that second.

| Not built | Estimated gain | Why not |
| --- | --- | --- |
| The suspension detaches the portal that it passes | 1.8 | A suspension can be refused, or abandoned for an invite. The phone would then have one attachment, and none if the other portal is dead. |
| A wake's first periodic keepalives get no reply, also after the samples | 0.6 | They measure a full packet. A new attachment on a thin link would stand out for 16 s longer. |
| One sample in place of two | 1.3 | A settled phone uses the shorter of two, so jitter would mark the new ones. |
| No second copy of the refresh that confirms an invite | 1.0 | An awake callee then rings late after one loss. |

## CPU time

These are percentages of all samples of `perf record -g`, with the routers' files in memory, on a busy machine. Shares repeat to about a point, while totals differ by 20%. The sleeping workload had 10,000 phones.

| Work | Portals | Relays | Spines | Lighthouses | Gateways | Sleeping, all | Awake and saturated, all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Public-key operations | 13.7 | | 3.2 | 2.2 | 3.2 | 22.3 | 3.8 |
| UDP system calls | 8.8 | 2.0 | 2.5 | 3.9 | 0.8 | 18.0 | 25.3 |
| The level's own logic, and HTTP/2 | 3.2 | 0.5 | 0.6 | 7.5 | 3.7 | 15.5 | 14.3 |
| Symmetric cryptography | 3.8 | 1.0 | 2.5 | 3.7 | 0.6 | 11.6 | 11.8 |
| Sleeping and waking | 1.1 | 1.3 | 2.0 | 4.9 | 1.4 | 10.7 | 16.7 |
| Links and the event loop | 1.7 | 2.0 | 2.6 | 3.4 | | 9.7 | 16.0 |
| Raft, applying entries, and the disk | | | | 7.3 | | 7.3 | 5.5 |
| Garbage collection and huge pages | 0.1 | | 0.1 | 2.3 | 0.4 | 2.9 | 3.2 |
| Clocks and the rest | 0.2 | 0.1 | 0.2 | 0.6 | 0.7 | 1.9 | 3.3 |
| **Sum** | **32.6** | **7.1** | **13.7** | **35.8** | **10.8** | | |

The floor for these messages is about 1.3 ms for each attempt. Public-key operations take 0.65 ms: 3.6 handshakes at 113 µs, 2.8 decapsulations at 42, and 0.85 pushes at 170. The rest is 45 access packets at 4.7 µs,
21 uplink frames at 17, and the commits. Routers take about twice that, because thirteen of them share two CPUs and each wakes with cold caches. Apart from public-key operations, system calls and the scheduler, no function has over 1%.

The comparisons below ran side by side on an idle machine, each cluster on its own CPUs. The sleeping ones had 24,000 phones, and the host withheld 15 to 30% of the CPU time in them.

| Tried | Result | Verdict |
| --- | --- | --- |
| The cores' wall clock uses the event loop's latest reading. It had taken a system call for each reply handle, and five for each iteration of the key clock. | Reading clocks fell from 2.6% to 1.7% of the samples. | Kept. |
| `GOGC=400` at lighthouses and gateways | 2,934 and 2,706 µs, against 2,854 to 2,918 and 2,708 to 2,728 | No gain. |
| No huge pages | 3,003 and 2,765 µs | They stay, although their collapse is 1 to 2% of the samples. |
| A flat index of the bindings, and a prefix of the identity beside each inbox's pointer | 0.53% before and after; 0.67% before and 0.85% after | No gain with 10,000 phones. The second may gain 1.6% at a full-size regional lighthouse. |
| A batch period of 12 ms in place of 6 | 2,810 and 2,449 µs: **3 to 10% less** | Not adopted. It would probably meet the gate, but adds about 85 ms to each ring. Its threshold would have to be fitted to this workload's 60% of two CPUs. |
| Profile-guided optimization | Not run again. It [gained 2 to 2.7%](call-cost.md#timers-the-period-and-huge-pages). | It changes the stack depths on which erasure relies, and every build would recompile all packages. |

## Awake calls at saturation

`overload.toml` was shortened to 16,000 phones and one phase of 4,000 offered calls a second, with all 30 routers on one CPU. The figures are ringbacks a second in three runs, each with eight clusters side by side.

| Variant | Ringbacks a second | µs for each, in the last run: portals, relays, spines and lighthouses |
| --- | --- | --- |
| 42c8ca2a | 1,946; 1,866; 1,955 | 168, 61, 73, 163 |
| Protocol 4, twice | 1,126; 982; 1,051 and 1,057; 1,066; 1,149 | 293, 109, 119, 364 |
| Each router has its own phase within a long period, twice | 953; 954; 1,107 and 979; 898; 1,040 | 278, 103, 111, 358 |
| The period stays long down to 80% utilization | 1,054; 960; 1,147 | 269, 98, 107, 343 |
| Both | 1,082; 918; 1,017 | 310, 110, 123, 389 |
| Own phases, and a fixed period of 24 ms | 1,162; 924; 1,196 | 261, 91, 104, 343 |

**Wrong guess:** routers of one level wake together, admission takes their wait for each other as overload, and the CPU then idles. It idles 2 to 8% in every variant, as with protocol 3. One earlier run with twice the
admission target and a fixed period had 1,411 against 1,184, and either change alone had none.

The profile bounds the [earlier candidates](cpu-per-wake.md#awake-calls-at-saturation), so none was built:

- **Batching the acknowledgments** saves at most 2%. They already share the commits of the claims. Handling them takes 0.4%, and applying and reporting all changes 2.3%, of which half are theirs.
- **Routing claims and invites to the leader** saves at most 2%. Sending and checking the referrals takes 0.6%, and they are a tenth of the core's frames. It would also move the followers' decryption to the leader, which saturates first.
- **Fewer retransmissions** save at most 14% of the frames. A connected call took 16.2 on the uplink, where it needs 14.

## What stands in the way

- **Awake calls.** The lighthouses take about 190 µs more for each call. That is Raft and the disk, the followers' copies, and two more frames, and no part of it is over a fifth. The levels below use about the same CPU time per second in both
  protocols, most of it for wake-ups and link packets. The lighthouses' extra time therefore comes out of the half of the CPU that does the work for each call. Equal goodput needs a ring without a committed claim, which is protocol 3.
- **CPU time between sleeping phones.** The items above 5% that can be removed are the second attachment, the handshakes' ephemeral keys and the short batch period. They pay for P1, forward secrecy and ring success.
