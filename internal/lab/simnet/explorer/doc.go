// Package explorer runs a random scenario of users and faults on a simulated network, and checks every
// promise. A seed determines the scenario and every byte of its run. docs/testing.md has the commands.
//
// # Rules
//
// A run checks every rule of package checker, and these:
//
//   - live-invite: An invite, a grant or a fetched record for an earlier version has not expired when a lighthouse
//     acknowledges a registration, or is sent later.
//   - live-acknowledgment: The same for an acknowledgment of an earlier tenure.
//   - stale-lease: A leader holds a lease and lacks an acknowledged version other than the first.
//   - displaced-ring: After a loss of all disks, a device rings although another has been acknowledged since its last takeover or first login.
//   - expired-invite: A router handles an invite or a grant, or a phone rings, after the true deadline of an earlier hop, or
//     more than 9.5 s after the caller's latest transmission.
//   - uncommitted-claim: A lighthouse permits a ring, or a caller has a ringback, before any replica has committed that claim.
//   - ungranted-ring: A phone rings while no grant to it is alive.
//   - record-regression: A second nonce claims a record, or a lighthouse names a record's earlier state, more than a lease
//     after it was missed or acknowledged.
//   - not-linearizable: Porcupine finds no order of an identity's registrations that fits one compare-and-swap
//     register.
//   - leak: Sixteen bytes occur both at a lighthouse and at a portal or relay, or an identity, address or description
//     occurs at a level that must not hold it. Eight bytes suffice for an identity, an address and one value in 32.
//   - home-leak: A message of a global member passes directly between its own group and a regional one.
//   - corrupt-call: A description or a caller's name differs from what was sent.
//   - preview-ring: A process with PreviewCall rings.
//   - no-recovery: Three minutes after the last fault a router is not ready, a login is unfinished, a call table is
//     not empty, the holder of a binding does not ring, also after a kill, or its inbox does not empty.
//   - lasting-outage: A call or login takes over 2 s, 15 s after paths have failed that all have an alternative. One
//     seed in 16 is such a scenario. Half of those have a regional home, which in most is also cut off.
//   - slow-failure: An attempt that this cut separates from a lighthouse group of either party does not
//     end as busy within 2.1 s, or 5 s if some route is very long.
//   - stranded-party, unrecorded-attempt: Two minutes after a starvation, a phone is in a call that its peer has left, or an attempt
//     that has had a receipt has no record. One seed in 16 is such a scenario: lighthouses and spines run only in short slices,
//     queues overflow, relays shed new work, and phones suspend whenever they are idle.
//   - interrupted-call: An answered attempt does not connect, although its only faults are a move of slots and one gap in the access
//     link of a phone: up to 60 s at the callee, or 6 s at the caller. If the callee sleeps, both limits are 2 s. One seed in 16
//     is such a scenario, with gaps of 1 to 130 s.
//   - unpushed-attempt: A sleeping callee has neither rung nor reported an attempt in the time that its push may take. One seed in 32
//     redials a popular callee, or fails a leader that has a pending push or an uncommitted record.
//   - router-failed, oversized-packet, panic: A router stops without a disk fault, a datagram exceeds 1,200 bytes, or
//     a core panics or loops.
//
// One seed in 16 has faults that last for minutes. lost-hangup, which allows 60 s, counts from the end of an
// outage in which one party or the other was unreachable for 60 s.
//
// If several clocks stop, and one of those routers has no link to a running one, expired-invite does not apply until 10 s after they resume.
// All other rules do.
//
// One seed in 4 has phones with DeferRinging or PreviewCall. In one of 8, a lighthouse group loses all its disks. The oracle then
// checks the fence of each history by itself, and not the linearizability of that group's bindings. The roll call follows 15 minutes later.
//
// One seed in 4 has one or two regional homes, and cuts of up to 3 minutes.
//
// lost-call applies to every attempt whose record any replica has committed. It also applies to one that has had a receipt and a push,
// unless a member of its group has stopped before the commit, or the faults have lasted 5 minutes. When the faults end, the run starts the
// devices of each identity that has records and no online phone.
//
// # Failover
//
// TestFailover fails one router of each level at once, in one of nine ways, on a lossless network with ten calls a
// second. It fails if 1% of the attempts have no ringback within 2 s. TestReplay with -failover replays its seeds.
package explorer
