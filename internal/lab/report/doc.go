// Package report computes ring success, delays and outcomes from a history, and formats the result of
// a run.
//
// # The keys of a report
//
// The report has violations, router_count, audit, and one element of phases for each phase of the workload. setup,
// drain and roll_call have the same form.
//
//   - attempts, outcomes, reasons: The attempts that started in the phase, and how they ended
//   - skipped: Arrivals and redials that found no idle caller
//   - ring_success, worst_window_ring_success: See docs/promises.md
//   - ring_success_20s: The share of the eligible attempts with a ring and a ringback within 20 s of the tap.
//     miss_reasons_20s counts the others by their outcome
//   - regions: The same figures for the attempts with a party in the largest region, for all others, and for each
//     region
//   - slowest_login_ms: The longest wait of a login that started in the phase, acknowledged or not
//   - links: bytes with IP headers, packets and routers' frames, also _per_attempt, on access, regional, uplink and
//     core links. Local routers count what they send; one that does not answer at a phase's end counts toward the
//     next.
//   - post_dial_ms, ring_ms, refusal_ms: p50, p99 and max of the time from the tap to the ringback, to the ring, and
//     to an outcome of busy other than callee_busy
//   - register_ms: The same for the time to the acknowledgment of a login, wake or roam
//   - router_cpu_seconds, router_rss_bytes: The kernel's accounting for each level, over the routers on this machine
//   - handsets: pushes delivered, awake_pushes that found a running process, lost_pushes, repeated_pushes for one
//     attempt, post_dial_less_push_ms and ring_less_push_ms
//   - handsets.killed: The attempts to killed phones, their ring_success, ring_success_20s and misses, and how many
//     were rung, missed (reported) or lost
//   - handsets.unreported: The attempts that neither rang nor were reported, by their outcome. dropped_reports counts
//     the records that full inboxes dropped, in the phase in which their phones learned of that
//   - push_gateway_cpu_seconds: The CPU time of the gateways that the simulator started
//   - cohorts: Ring success and delay, separately for the attempts that the workload targets
//   - generator: The simulator's own CPU time, memory, lag and socket drops, its proxy's errors, and flood_packets
//   - misses: A sample of the eligible attempts that did not ring in time
//
// An attempt is in the first cohort that applies: hot_identity, slow_group (either party's lighthouse group),
// shared_address, largest_country (if the workload sets that country apart), or other.
//
// An attempt is dated at its scheduled time. The summary warns if the simulator or its proxy falls behind, or drops a
// packet.
package report
