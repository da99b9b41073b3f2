// Package registry replicates the bindings and the inboxes of one lighthouse group.
//
// A [Replica] is a single-threaded core around etcd/raft. The leader evaluates each compare-and-swap
// and replicates its result, a row, so applying an entry means keeping the row with the higher
// version. That makes replay idempotent and lets snapshots be copied from the live table in chunks. An entry
// also holds changes of the inboxes, whose copies package inbox keeps exact. Besides bindings, the table has a row for each
// spent or canceled invitation code and each revoked identity of the group's slots.
//
// The Replica only passes events to state machines that own their fields: rejoin, demotion, election and lease
// in every member, and in a leader a registrar, a recorder, a sweeper, a grantor, a handover, a snapshotSender and a mover.
//
// Three rules carry the promises, and docs/replication.md states each:
//
//   - The lease (lease.isHeld): the leader routes invites and sends acknowledgments only shortly
//     after a quorum has confirmed that its table was current.
//   - The fence (pendingRequest.getFenceTime): a registration is acknowledged only when every invite
//     to an earlier version, and every acknowledgment to an earlier tenure, has expired.
//   - Rejoining (rejoin.assessReports): a replica never trusts its disk to be current. It takes part
//     in Raft only when both peers, or the one that has been part of all its quorums (demotion), have
//     told it how much it may have forgotten.
//
// # Replies and batches
//
// Superseded and Conflict wait for a Raft read index. A successful request gets Acknowledged, after Committed if its
// fence exceeds 150 ms or it is a wake. A leader proposes at multiples of 25 ms, or about every 100 ms if its CPUs are
// full. While a follower loses the chunks of a snapshot, the leader backs off to one chunk in 8 s.
//
// # Bounds of the fence
//
// A silent member is clear 3 s + 7 s after its last earlier lease request, or after an election. All members are clear
// 10 s after any running member first had the version. The record of invites stays in memory for 7 to about 21 s.
//
// # Elections
//
// An election needs both followers to suspect the leader. A follower does so when the link closes, or when a probe is
// 1.5 s old (200 ms on an unhealthy link, and up to 2 s more under overload). The follower with the longer log, or
// else the lower router ID, is the candidate.
//
// A follower drops its leader at a request for its vote, because the candidate's term deposes that leader anyway. If its log is longer
// than the candidate's, it campaigns at once.
//
// A leader hands over when it drains, or when it has reached fewer spine groups than another member for 1.5 s. It also
// does when a write has waited for its disk for 2 s plus seven times the latest commit's latency, so a group whose disks
// are all slow keeps its leader. It does when the mean wait of its input exceeds twice a follower's by 20 ms. Its
// queue counts only if that follower has much more idle CPU time. A former leader advertises twice its highest recent wait for 2 minutes, or until another leader
// has been much faster for 9 s, so a load that makes every leader slow gives each member one trial.
//
// # Moves
//
// A view holds every slot map so far, so the moves of a slot run in order even if they were published at once. The
// target starts a move once it reaches as many spine groups as the source. A group that has lost all its disks asks the
// source of each of its moves before it serves that slot again.
//
// # Forced recovery
//
// "mist lighthouse recover" lets a member resume the group with one other, once, if the usual conditions still fail 5
// s after its start. The second member may restart meanwhile. The absent member stops
// with an error until its data directory is emptied.
package registry
