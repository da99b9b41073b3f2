# Journal

One entry for each design decision: the problem, the options with their measurements, the failures and the choice. An entry
describes the code of its time, so its package paths and figures may be outdated. [docs/](../docs) describes the present.

## Architecture

- [Baseline](baseline.md)
- [Lighthouses at the top, or per subtree with a directory](lighthouse-placement.md)
- [Sealed handles, or a table at each hop](sealed-handles.md)
- [The lifetime of a frame](frame-lifetime.md)
- [Clocks that are slewed, and clocks that stop](clocks.md)
- [Detours around a failed path](detours.md)
- [Lean frames](lean-frames.md)
- [Compressing descriptions](compression.md)
- [Changing the protocol without breaking phones](protocol-versions.md)
- [What a phone believes without the lighthouse's key](unsealed-refusals.md)

## Privacy

- [Searching router dumps](audit.md)
- [Privacy review: locating a callee from one router's dump](privacy-review.md)
- [Erasing what Go leaves behind](erasure.md)
- [Erasing the kernel's record of a WebSocket](socket-renewal.md)
- [Hiding when, and in which order, attachments arrived](arrival-order.md)
- [TCP handshakes without a clock](tcp-handshake.md)
- [Metrics that do not name a callee's portal](metric-noise.md)
- [Links that forget](link-erasure.md)
- [WebSocket without addresses or history](websocket-erasure.md)
- [Cryptography that leaves nothing on the heap](heap-free-cryptography.md)
- [What a router process may print and keep](router-process.md)

## Phones and calls

- [Finding portals, and falling back to WebSocket](finding-portals.md)
- [Losing one portal, and losing two](portal-loss.md)
- [Online means callable](online-means-callable.md)
- [Learning the NAT's timeout](nat-timeout.md)
- [Repairing losses between phone and portal](access-repair.md)
- [When and how a phone retransmits](phone-retransmission.md)
- [Repeating a message where a roam or a crash lost it](redelivery.md)
- [Long descriptions on thin links, and lean bodies](fragments.md)
- [What a phone keeps about a call, and for how long](phone-call-state.md)
- [Ringing for an attempt that starts just after a login](age-query.md)
- [Results that are true, and blocking that holds](call-outcomes.md)
- [Sleep and wake](sleep-and-wake.md)
- [A standing token, and an invite that waits](held-invites.md)
- [Ringing a sleeping phone across a crash](wake-failover.md)
- [Logins and rings after a loss of data](lost-data.md)
- [Talking to push services](push-services.md)

## Applications

- [The shape of the SDK](sdk-shape.md)
- [Testing the SDK's combinations](sdk-property-test.md)
- [Bindings and platforms](mobile-bindings.md)
- [Encrypting a profile](profile-encryption.md)
- [Media that reveals no address](relayed-media.md)
- [The SIP gateway](sip-gateway.md)
- [The SIP gateway under restarts, moves and overlapping requests](sip-gateway-failures.md)

## Replication

- [The fence: reports on apply, and holes in the design](registry-fence.md)
- [Rejoining: a floor on votes instead of a barrier](registry-rejoin.md)
- [Surviving a restart while a member is lost](registry-demotion.md)
- [Elections without ticks](registry-elections.md)
- [Group commit](registry-group-commit.md)
- [Slow disks: latency is not a queue](registry-slow-disks.md)
- [Storage and snapshots of the registry](registry-storage.md)
- [Moving slots between lighthouse groups](resharding.md)

## Links

- [The link transport](link-transport.md)
- [Datagrams or TCP with BBR between routers](link-datagrams.md)
- [Congestion control that keeps spare capacity](link-congestion.md)
- [Packets for an MTU of 1,280](link-packet-size.md)
- [Hand-written UDP batches or x/net](udp-batching.md)
- [Avoiding a slow member](link-slow-members.md)
- [A portal that stalls](slow-portal.md)

## Load and cost

- [Admission control](admission.md)
- [Logins on a host whose CPUs are full](full-cpus.md)
- [A callee under a flood](hot-callee.md)
- [Batching: trading latency for CPU time](batching.md)
- [CPU per call and per roam](call-cost.md)
- [What a portal spends on a call and on an idle phone](portal-cost.md)
- [Measurements of protocol version 1](protocol-1-figures.md)
- [Carrying the design load](design-load.md)

## Operations

- [How a router proves who it is, and how a change reaches it](router-credentials.md)
- [Changing a network under load](changes-under-load.md)
- [Distributing updates](distribution.md)
- [A member that missed a key rotation](stale-keys.md)
- [An authority that goes back in time](authority-rollback.md)
- [The online issuer](online-issuer.md)
- [The revocation list](revocation-list.md)
- [Test calls, and alerts that name a group](probe.md)

## Verification

- [Deterministic simulation](deterministic-simulation.md)
- [Checking histories without false alarms or blind spots](history-checker.md)
- [The independent promise check](promise-check.md)
- [How the simulator is built](simulator-design.md)
- [Keeping the simulator out of the measurement](simulator-scheduling.md)
- [Sleeping phones in the simulator](simulated-handsets.md)
- [Wide-area links in the simulator](link-emulation.md)
- [Faults from outside, without root](cluster-faults.md)
- [Tests on a busy machine](flaky-tests.md)

## Bugs

- [Open: abandoned long invite](bug-abandoned-long-invite.md)
- [A killed writer left a temporary file with old keys](bug-abandoned-temporary-files.md)
- [Open: answer waits for evicted attempt](bug-answer-waits-for-evicted-attempt.md)
- [One 429 delayed the push of a later call](bug-backoff-drains-push-limit.md)
- [`MistBindingsLost` was muted for 25 hours after a move](bug-binding-loss-alert-muted.md)
- [Open: blocked caller rings](bug-blocked-caller-rings.md)
- [A blocked log stopped a router](bug-blocked-log.md)
- [Open: blocked stdout ignores signals](bug-blocked-stdout-ignores-signals.md)
- [Open: cancel hides missed call](bug-cancel-hides-missed-call.md)
- [Open: candidate batch](bug-candidate-batch.md)
- [Open: daily wake never renews](bug-daily-wake-never-renews.md)
- [Open: damaged checkpoint](bug-damaged-checkpoint.md)
- [A damaged `issuer.db` crashed `serve` and `recover`](bug-damaged-issuer-database.md)
- [Open: denial of service](bug-denial-of-service.md)
- [Open: detour counts as isolation](bug-detour-counts-as-isolation.md)
- [Open: dial fails during wake](bug-dial-fails-during-wake.md)
- [Open: disk from before data loss](bug-disk-from-before-data-loss.md)
- [Open: displaced device restores itself](bug-displaced-device-restores-itself.md)
- [Open: displaced device stays online](bug-displaced-device-stays-online.md)
- [Open: ended attempt rings](bug-ended-attempt-rings.md)
- [A failed Login displaced another device later](bug-failed-login-takes-over-later.md)
- [A failed Resume dropped a pending logout](bug-failed-resume-drops-logout.md)
- [One byte turned the address filter off](bug-filter-fails-open.md)
- [Frequent publications kept old directories valid for new phones](bug-frequent-publications-keep-old-directories.md)
- [Open: full uplink gives timeout](bug-full-uplink-gives-timeout.md)
- [Open: gateway drops connected call](bug-gateway-drops-connected-call.md)
- [Open: gateway offer answer errors](bug-gateway-offer-answer-errors.md)
- [Open: hangup lost at suspend](bug-hangup-lost-at-suspend.md)
- [SIGHUP ended programs without their shutdown](bug-hangup-signal.md)
- [Open: interrupted wake loses call](bug-interrupted-wake-loses-call.md)
- [Open: isolated portal is ready](bug-isolated-portal-is-ready.md)
- [A restored snapshot of the issuer's disk makes spent codes valid (open)](bug-issuer-disk-snapshot.md)
- [Open: json console commands](bug-json-console-commands.md)
- [Open: killed phone loses call](bug-killed-phone-loses-call.md)
- [A lighthouse showed the identities of a stopped portal](bug-lighthouse-shows-stopped-portal.md)
- [A link stayed throttled on a longer, lossy route](bug-link-stays-throttled.md)
- [A Login that timed out in its fence left both devices offline](bug-login-cancelled-in-fence.md)
- [Open: login loses to old device](bug-login-loses-to-old-device.md)
- [Open: login reverted after move](bug-login-reverted-after-move.md)
- [A call can cause no push, or two (open)](bug-missing-and-extra-pushes.md)
- [Open: move stalls on cut link](bug-move-stalls-on-cut-link.md)
- [Open: moved suspended phone](bug-moved-suspended-phone.md)
- [Open: nat shortens timeout](bug-nat-shortens-timeout.md)
- [A new identity registered as the wiped one](bug-new-identity-adopts-wiped-state.md)
- [A lighthouse with an outdated revocation list serves revoked members (open)](bug-outdated-revocation-list.md)
- [Open: passphrase keeps record key](bug-passphrase-keeps-record-key.md)
- [Open: portal loss shows in log](bug-portal-loss-shows-in-log.md)
- [Open: profile keeps ring times](bug-profile-keeps-ring-times.md)
- [Open: quoted contact parameters](bug-quoted-contact-parameters.md)
- [`authority recover` forgot the revocation of a removed router](bug-recovery-forgets-revoked-routers.md)
- [Open: recovery hides server changes](bug-recovery-hides-server-changes.md)
- [Open: recovery keeps stale floor](bug-recovery-keeps-stale-floor.md)
- [`authority recover` brought back seized issuer and push keys](bug-recovery-restores-service-keys.md)
- [A repeated `publish` omitted the files of the failed one](bug-repeated-publication-omits-files.md)
- [Memberships of a retired authority key kept working](bug-retired-authority-key-resumes.md)
- [Retransmissions marked a phone at its portal](bug-retransmissions-mark-phone.md)
- [Open: ring outlasts gateway](bug-ring-outlasts-gateway.md)
- [A ringback left before the application had the call](bug-ringback-before-queue.md)
- [A router that joins during a key rotation lacks the outgoing key (open)](bug-router-joins-during-rotation.md)
- [Open: rung call shown as missed](bug-rung-call-shown-as-missed.md)
- [Open: sdp fragment skips filter](bug-sdp-fragment-skips-filter.md)
- [Open: secret in json log](bug-secret-in-json-log.md)
- [Seized keys outlast `sign`, and a rollback passes after 256 versions (open)](bug-seized-keys-outlast-sign-and-lineage.md)
- [Calls ring late after a phone's two portals crash in turn](bug-sequential-portal-crashes.md)
- [A call to a silent WebSocket phone marked its socket](bug-silent-websocket-marks-callee.md)
- [Open: slow clock lowers version floor](bug-slow-clock-lowers-version-floor.md)
- [Open: slow clock prevents renewal](bug-slow-clock-prevents-renewal.md)
- [Open: snapshot never ends](bug-snapshot-never-ends.md)
- [Open: softphone rings twice](bug-softphone-rings-twice.md)
- [Open: stale nat flow](bug-stale-nat-flow.md)
- [Open: starved routers drop hangups](bug-starved-routers-drop-hangups.md)
- [Open: stopped clocks](bug-stopped-clocks.md)
- [Writes and wipes did not follow symbolic links](bug-symbolic-link-not-followed.md)
- [Open: traceable websockets](bug-traceable-websockets.md)
- [Open: truncated gateway state](bug-truncated-gateway-state.md)
- [Open: turn allocation mismatch](bug-turn-allocation-mismatch.md)
- [Open: udp read error](bug-udp-read-error.md)
- [A write beside a wipe brought the contacts back](bug-wipe-races-with-write.md)
- [A wipe left the private key of a killed import](bug-wipe-refuses-interrupted-import.md)
- [Open: witness crash](bug-witness-crash.md)
