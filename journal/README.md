# Journal

One entry for each design decision: the problem, the options with their measurements, the failures and the choice. An entry
describes the code of its time, so its package paths and figures may be outdated. [docs/](../docs) describes the present.
Every developer, tester and reviewer that an entry mentions is a language model.

## Architecture

- [Baseline](baseline.md)
- [Lighthouses at the top, or per subtree with a directory](lighthouse-placement.md), which [regional homes](#regional-homes) revise
- [Sealed handles, or a table at each hop](sealed-handles.md)
- [The lifetime of a frame](frame-lifetime.md)
- [Clocks that are slewed, and clocks that stop](clocks.md)
- [Detours around a failed path](detours.md)
- [Lean frames](lean-frames.md)
- [Compressing descriptions](compression.md)
- [Changing the protocol without breaking phones](protocol-versions.md)
- [What a phone believes without the lighthouse's key](unsealed-refusals.md)
- [Handle epochs without a wall clock](key-clock.md)

## Protocol 4

- [Call records at the lighthouse](call-records.md)
- [Checking call records](checking-call-records.md)
- [An attempt starts with the user's action, also during a wake](dial-during-a-wake.md)
- [The end of a call](end-records.md)
- [The phone's side of call records](phone-claims.md)
- [Privacy of call records](privacy-of-call-records.md)
- [Replicating inboxes beside a table that is copied live](replicated-inbox.md)
- [How the SDK learns that the application has a call](sdk-call-reports.md)
- [Are a full uplink's drops a regression?](uplink-drops-against-release.md)
- [Measuring protocol 4 on real processes](measuring-call-records.md)
- [The first figures of protocol 4](early-protocol-4-figures.md)
- [The independent promise check of protocol 4](promise-check-protocol-4.md)
- [The independent promise check with regional homes](promise-check-homes.md)
- [The independent promise check with redirects and a hotline](promise-check-hotline.md)
- [The independent promise check of the final protocol 4](promise-check-final.md)
- [A silent peer is asked whether the call exists](call-queries.md)
- [A member keeps a record until it is committed](uncommitted-records.md)
- [The registration and the invite in a wake's first packet](first-packet.md)
- [A notice of a group's return replaces retries](group-outage-notice.md)
- [When a push is repeated](repeated-pushes.md)

## Regional homes

- [Regional homes, and calls between them](regional-homes.md)
- [Choosing a home, and showing a cut](choosing-a-home.md)
- [Overload in a region with a home](home-overload.md)
- [Admitted calls on a full uplink](full-uplink.md)
- [Stalls, jitter and the start of a limiter](stalls.md)
- [The uplink of a country in crisis](uplink-ledger.md)
- [Operating regional homes](operating-homes.md)
- [The storm after a cut](cut-storm.md)
- [The overflow after a repair](overflow-after-a-repair.md)

## Privacy

- [Hidden calls](hidden-calls.md)
- [An audit that sees wakes on real links](audit-of-wakes.md)
- [A portal holds less after a wake](attachment-proofs.md)
- [Searching router dumps](audit.md)
- [Privacy review: locating a callee from one router's dump](privacy-review.md)
- [Erasing what Go leaves behind](erasure.md)
- [Erasing the kernel's record of a WebSocket](socket-renewal.md)
- [Hiding when, and in which order, attachments arrived](arrival-order.md)
- [Replacing a portal without a registration](redirects.md)
- [TCP handshakes without a clock](tcp-handshake.md)
- [Metrics that do not name a callee's portal](metric-noise.md)
- [Links that forget](link-erasure.md)
- [WebSocket without addresses or history](websocket-erasure.md)
- [Cryptography that leaves nothing on the heap](heap-free-cryptography.md)
- [What a router process may print and keep](router-process.md)
- [Why a lost hang-up stays late, and a gap ends a waiting call](late-ends-and-gaps.md)
- [Validating the entries of a half-full table leaks, and was removed](validation.md)
- [Why a late return and a flood of records stay open](unended-calls-and-floods.md)

## Phones and calls

- [Finding portals, and falling back to WebSocket](finding-portals.md)
- [Unlisted portals](unlisted-portals.md)
- [A directory for members only, and its difference](directory-for-members.md)
- [Losing one portal, and losing two](portal-loss.md)
- [When a region loses 30% of its portals](lost-portals.md)
- [Online means callable](online-means-callable.md)
- [Learning the NAT's timeout](nat-timeout.md)
- [Repairing losses between phone and portal](access-repair.md)
- [When and how a phone retransmits](phone-retransmission.md)
- [Repeating a message where a roam or a crash lost it](redelivery.md)
- [Long descriptions on thin links, and lean bodies](fragments.md)
- [Calls to a phone on a thin link](thin-links.md)
- [What a phone keeps about a call, and for how long](phone-call-state.md)
- [Ringing for an attempt that starts just after a login](age-query.md)
- [Results that are true, and blocking that holds](call-outcomes.md)
- [Sleep and wake](sleep-and-wake.md)
- [A standing token, and an invite that waits](held-invites.md)
- [Ringing a sleeping phone across a crash](wake-failover.md)
- [Logins and rings after a loss of data](lost-data.md)
- [Talking to push services](push-services.md)

## Applications

- [A record for each confirmation of a hotline](hotline-confirmations.md)
- [The shape of the SDK](sdk-shape.md)
- [Testing the SDK's combinations](sdk-property-test.md)
- [Bindings and platforms](mobile-bindings.md)
- [Encrypting a profile](profile-encryption.md)
- [Media that reveals no address](relayed-media.md)
- [The SIP gateway](sip-gateway.md)
- [The SIP gateway under restarts, moves and overlapping requests](sip-gateway-failures.md)
- [Three suspected bugs of the SIP gateway](sip-gateway-leads.md)
- [The profile is written in the background](background-profile-writes.md)
- [The registration's lifecycle is a state machine in the core](lifecycle-in-the-core.md)
- [One owner writes a profile](profile-owner.md)
- [Missed calls at a softphone](sip-missed-calls.md)
- [A phone in the browser](web-phone.md)
- [A hotline: referrals, tickets and a standby](hotline.md)
- [A hotline's recovery after a restart](hotline-recovery.md)
- [The start of the web phone](web-start.md)

## Replication

- [The fence: reports on apply, and holes in the design](registry-fence.md)
- [Rejoining: a floor on votes instead of a barrier](registry-rejoin.md)
- [Surviving a restart while a member is lost](registry-demotion.md)
- [Elections without ticks](registry-elections.md)
- [Group commit](registry-group-commit.md)
- [Slow disks: latency is not a queue](registry-slow-disks.md)
- [Storage and snapshots of the registry](registry-storage.md)
- [Moving slots between lighthouse groups](resharding.md)
- [What an empty group can know about its past](group-epochs.md)
- [What a spine stores](spine-snapshots.md)
- [Slow leaders](slow-leaders.md)

## Links

- [The link transport](link-transport.md)
- [Datagrams or TCP with BBR between routers](link-datagrams.md)
- [Congestion control that keeps spare capacity](link-congestion.md)
- [Packets for an MTU of 1,280](link-packet-size.md)
- [Hand-written UDP batches or x/net](udp-batching.md)
- [Avoiding a slow member](link-slow-members.md)
- [A portal that stalls](slow-portal.md)
- [Links on a path whose delay varies](link-varying-delay.md)

## Load and cost

- [Admission control](admission.md)
- [Logins on a host whose CPUs are full](full-cpus.md)
- [A callee under a flood](hot-callee.md)
- [Batching: trading latency for CPU time](batching.md)
- [CPU per call and per roam](call-cost.md)
- [What a portal spends on a call and on an idle phone](portal-cost.md)
- [Measurements of protocol version 1](protocol-1-figures.md)
- [Carrying the design load](design-load.md)
- [One country in crisis, at full size](country-at-full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [Measurements of protocol versions 2 and 3](protocol-3-figures.md)
- [Admitting a call once](call-admission.md)
- [The traffic of a call between sleeping phones](call-traffic.md)
- [CPU time of a call between sleeping phones](cpu-per-wake.md)
- [The ledger of a call, and what stands between it and the cost gates](cost-ledger.md)
- [Choosing a push gateway](choosing-a-gateway.md)
- [The cost of a push](cost-of-a-push.md)
- [The crisis with a cut and slow machines](crisis-with-slow-machines.md)
- [The ninth keeps its 99%, and the full size does not](crisis-at-full-size.md)
- [Headroom on a leader's thread](leader-headroom.md)
- [Prompt admission](prompt-admission.md)
- [Measurements of protocol 4](protocol-4-figures.md)

## Operations

- [How a router proves who it is, and how a change reaches it](router-credentials.md)
- [Changing a network under load](changes-under-load.md)
- [Distributing updates](distribution.md)
- [A member that missed a key rotation](stale-keys.md)
- [An authority that goes back in time](authority-rollback.md)
- [The online issuer](online-issuer.md)
- [The revocation list](revocation-list.md)
- [Test calls, and alerts that name a group](probe.md)
- [Spent codes are rows in the lighthouses' logs](code-rows.md)
- [Reading lists from spreadsheets](lists.md)
- [Revocations have a commit point](revocation-rows.md)
- [When a phone may use an older directory](older-directories.md)
- [An application's Storage cannot order two processes](storage-without-a-second-lock.md)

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
- [Which known issues are limits](known-issues-review.md)
- [Package boundaries, the server's binary and the short tests](structure.md)
- [What replaced mechanisms left behind](dead-code.md)
- [The manual's length and its readers](manual.md)
- [The full lists of changes in 42c8ca2a and 569f4cb](earlier-release-notes.md)

## Bugs

An entry gives the state of its bug at the time of writing. [The known issues](../docs/known-issues.md) list those that remain.

- [A wake in a cut left an abandoned handshake at a portal](bugs/abandoned-handshake-in-a-cut.md)
- [Abandoned handshakes showed a woken phone's address](bugs/abandoned-handshake-marks-callee.md)
- [An abandoned long invite was not shown, and blocked `Suspend`](bugs/abandoned-long-invite.md)
- [A killed writer left a temporary file with old keys](bugs/abandoned-temporary-files.md)
- [A phone that is absent during the removal of its chosen region stays `unreachable`](bugs/absent-phone-misses-region-removal.md)
- [One failed accept could end a router's admin server](bugs/accept-error-ends-admin-server.md)
- [The access link repeated a takeover after Login had failed](bugs/access-link-repeats-takeover.md)
- [A takeover was acknowledged before its tombstone had left the group](bugs/acknowledgment-precedes-tombstone.md)
- [A portal lost its public certificate without a usable error](bugs/acme-errors-were-hidden.md)
- [An added router still accepted an update that went nowhere](bugs/added-router-still-swallowed-updates.md)
- [Admitted calls were refused while a backlog drained](bugs/admitted-calls-refused-in-a-backlog.md)
- [The alerts omitted two kinds of group that was down](bugs/alerts-forgot-groups-that-were-down.md)
- [The callee of an anonymous call stayed in it after a key rotation](bugs/answer-renews-no-handle.md)
- [`Answer` waited for an attempt that its caller had evicted](bugs/answer-waits-for-evicted-attempt.md)
- [A call that was answered while the gateway was down outlasted the restart](bugs/answer-while-gateway-is-down.md)
- [During a group's outage, `busy` came late or never](bugs/attempt-times-out-without-a-receipt.md)
- [The audit missed leaked round trips on a loaded machine](bugs/audit-misses-queued-round-trips.md)
- [The audit once reported two deleted identities in a lighthouse](bugs/audit-reports-deleted-identities.md)
- [An authority with a wrong year dropped revocations](bugs/authority-clock-drops-revocations.md)
- [An authority with a clock ahead made registered phones unreachable](bugs/authority-clock-erases-handle-keys.md)
- [A membership from an authority with a wrong clock outlasted its revocation](bugs/authority-clock-outlasts-revocation.md)
- [One 429 delayed the push of a later call](bugs/backoff-drains-push-limit.md)
- [The web phone restored another network's backup](bugs/backup-of-another-network.md)
- [A thin link that delivers in batches seemed fast](bugs/batches-make-thin-link-seem-fast.md)
- [`MistBindingsLost` was muted for 25 hours after a move](bugs/binding-loss-alert-muted.md)
- [The bindings enrolled at listed portals, and printed a secret](bugs/bindings-enroll-at-listed-portals.md)
- [`block` without a peer blocked the earlier caller](bugs/block-chose-the-earlier-caller.md)
- [A blocked caller rang while the contacts were unreadable](bugs/blocked-caller-rings.md)
- [A blocked log stopped a router](bugs/blocked-log.md)
- [A phone with a blocked output ignored signals](bugs/blocked-stdout-ignores-signals.md)
- [Both phones yielded when a call crossed two attempts](bugs/both-crossed-phones-yield.md)
- [The web phone did not notice that the browser had deleted its identity](bugs/browser-deletes-storage.md)
- [A phone with DeferRinging answered busy before any confirmation](bugs/busy-before-confirmed-ring.md)
- [Callers of a busy phone got no response for 11 s](bugs/busy-waits-for-a-fetch.md)
- [A call back to a phone in its own ringback neither rang nor was reported](bugs/call-back-is-never-reported.md)
- [A call during a displaced phone's takeover ends as superseded](bugs/call-during-takeover-superseded.md)
- [A call to a suspending phone waited with the logins](bugs/call-waited-with-the-logins.md)
- [With SDES, a callback's member did not hear the operator](bugs/callback-with-sdes-is-silent.md)
- [An awake callee dropped the invites of a new signer](bugs/callee-lacks-new-signer.md)
- [The callee's probe found a lost hang-up after more than 60 s](bugs/callee-probe-exceeds-hangup-timeout.md)
- [A callee rang for a minute after its caller had restarted](bugs/callee-rings-after-caller-restart.md)
- [A caller was not told that the ringing softphone had left](bugs/caller-not-told-of-softphone-exit.md)
- [A lighthouse's window of recent callers dated its first call](bugs/caller-window-dates-call.md)
- [A CANCEL before the held invite suppressed the missed call](bugs/cancel-hides-missed-call.md)
- [A cancelled attempt had the result `connected`](bugs/cancelled-attempt-reports-connected.md)
- [A batch of trickled candidates passed whole](bugs/candidate-batch.md)
- [`authority check` accepted two kinds of unusable topology](bugs/check-accepted-unusable-topologies.md)
- [The checker excused a superseded end that no device could have caused](bugs/checker-excuses-end-without-holder.md)
- [The checker took the push of an ended attempt as proof of another](bugs/checker-misattributes-push.md)
- [The times of a lighthouse's files dated a missed call](bugs/checkpoint-dates-change.md)
- [A clock error of minutes stopped all registrations of a region or lighthouse group](bugs/clock-gate-stops-registrations.md)
- [Clocks that were briefly behind expired valid codes](bugs/clocks-behind-expire-codes.md)
- [`Close` dropped a deferred `Logout`](bugs/close-drops-deferred-logout.md)
- [The bindings' Close dropped unread events](bugs/close-drops-events.md)
- [`Close` sent no hang-up during a roam](bugs/close-during-roam.md)
- [One of 65,536 codes with a home offer lost that offer](bugs/code-loses-home-offer.md)
- [A compaction removed segments before their replacement was durable](bugs/compaction-before-directory-sync.md)
- [Two processes that added portal links lost one](bugs/concurrent-portal-links-lost.md)
- [Calls that had connected were counted as dropped](bugs/connected-calls-count-as-dropped.md)
- [Open contacts were still readable after a wipe](bugs/contacts-outlive-wipe.md)
- [Control-C did not end `mist phone` while a command waited](bugs/control-c-behind-waiting-command.md)
- [Copies of an invite filled a thin link](bugs/copies-fill-thin-link.md)
- [The revocation of a global spine locked members out of their own home during a cut](bugs/core-revocation-locked-out-a-home.md)
- [The publication after a wrong clock omitted bundles and notices](bugs/corrected-publication-omits-output.md)
- [A softphone that returned after 32 s did not ring for a waiting caller](bugs/crashed-softphone-misses-waiting-caller.md)
- [A failed create erased a profile whose key was on another volume](bugs/create-erases-linked-profile.md)
- [A crossed call rang late at a SIP gateway](bugs/crossed-gateway-call-rings-late.md)
- [A phone that woke only briefly renewed neither its membership nor its push key](bugs/daily-wake-never-renews.md)
- [A member served from an incomplete checkpoint](bugs/damaged-checkpoint.md)
- [A damaged `issuer.db` crashed `serve` and `recover`](bugs/damaged-issuer-database.md)
- [One damaged bit in `issuer.db` could exhaust memory or the disk](bugs/damaged-issuer-page-sizes.md)
- [After a group lost all disks, its online phones could not call](bugs/data-loss-blocks-outgoing-calls.md)
- [An awake phone lost its push subscription with its group's data](bugs/data-loss-drops-subscription.md)
- [A hotline never skipped an operator whose softphone had crashed](bugs/dead-softphone-is-not-skipped.md)
- [A call that had rung woke the phone 100 s later](bugs/decided-call-causes-final-push.md)
- [The default bootstrap file locks out a restricted phone (open)](bugs/default-file-locked-out-restricted-phones.md)
- [A `VerdictDefer` during a claim rang the call or ended it](bugs/deferral-during-claim.md)
- [A waiting caller that was deferred and then ignored caused a second push](bugs/deferred-caller-pushes-twice.md)
- [A displaced device reported a call that its successor had acknowledged](bugs/deferred-report-outlasts-takeover.md)
- [A deferred ring after a fast wake caused a second push](bugs/deferred-ring-pushes-twice.md)
- [A delayed handshake, or a kill during a wake, left an attachment that showed the callee](bugs/delayed-handshake-marks-callee.md)
- [An invite that was delayed in a burst neither rang nor was shown as missed](bugs/delayed-invite-is-never-shown.md)
- [Calls waited for a phone's own delay after a repair](bugs/delays-after-a-repair.md)
- [Outsiders could fill a portal; open: members can crowd out a callee's invites](bugs/denial-of-service.md)
- [A relay with a detour reported that it reached no spine](bugs/detour-counts-as-isolation.md)
- [`Dial` blocked after a `Suspend` with an unconfirmed hang-up](bugs/dial-blocks-during-a-renewal.md)
- [Dial blocked while a sleeping phone's Login was pending](bugs/dial-blocks-during-login.md)
- [`Dial` blocked, and its attempt could not be cancelled](bugs/dial-blocks-without-a-call.md)
- [`Dial` failed while an online phone handled a push](bugs/dial-fails-during-wake.md)
- [A wait for the directory made a superseded device ring](bugs/directory-check-delays-ring.md)
- [A disk from before a loss of data overruled the group](bugs/disk-from-before-data-loss.md)
- [A disk stall ended a call of the SIP gateway](bugs/disk-stall-ends-gateway-call.md)
- [A displaced device got pushes after a loss of data](bugs/displaced-device-gets-pushes.md)
- [A device that never learned of its displacement rang after its group lost all disks](bugs/displaced-device-restores-itself.md)
- [A displaced device showed online for minutes](bugs/displaced-device-stays-online.md)
- [A download delayed the waiting calls after an outage](bugs/download-delayed-calls-after-an-outage.md)
- [A retiring lighthouse group left the alerts while phones still addressed it](bugs/draining-group-left-the-alerts.md)
- [Dropped calls were counted again after a late acknowledgment](bugs/dropped-calls-counted-twice.md)
- [A call stayed on a TURN connection that was silently dropped](bugs/dropped-turn-connection-blocks-keepalive.md)
- [Each election restarted a snapshot](bugs/election-restarts-snapshot.md)
- [Each election restarted the fence of a move](bugs/elections-restart-move-fence.md)
- [Frequent elections stopped all sweeps](bugs/elections-stop-sweeps.md)
- [`MistBindingsLost` did not fire for a group that had once moved slots](bugs/empty-disk-mutes-binding-alert.md)
- [An empty group releases its slots to a group that never ran (open)](bugs/empty-group-releases-slots-unasked.md)
- [A lighthouse with an empty disk installed a revocation list that the others had refused](bugs/empty-lighthouse-accepts-refused-list.md)
- [encrypt beside another command replaced the contacts with zeros](bugs/encrypt-zeroes-concurrent-record.md)
- [The end of a call was sent once, or refused as a new call](bugs/end-had-one-chance.md)
- [A move of slots lost a confirmed hang-up, a CANCEL or a record](bugs/end-lost-in-move.md)
- [Open: the end of a call can arrive late, or only at the next login](bugs/end-of-call-arrives-late.md)
- [An end record stayed in the inbox of a running phone](bugs/end-record-is-acknowledged-once.md)
- [An ended attempt rang at a later wake](bugs/ended-attempt-rings.md)
- [A suspension just after a call caused a push for that call](bugs/ended-call-causes-push.md)
- [`Suspend` failed until the attempt's timeout after a short `VerdictDefer`](bugs/ended-deferral-blocks-suspension.md)
- [A login was reverted because a group stopped waiting for a spine's epoch](bugs/epoch-wait-shorter-than-link-timeout.md)
- [Two gaps in the phone's table of attempts](bugs/evicted-claim-can-ring.md)
- [The explorer did not count a partitioned lighthouse group as an outage](bugs/explorer-misses-group-partition.md)
- [The explorer reported a refused call as lost](bugs/explorer-reports-a-refused-early-invite.md)
- [An export could not log in after the portals of its bootstrap file had moved](bugs/export-keeps-outdated-portals.md)
- [An answer that failed in the browser counted as a decline](bugs/failed-answer-counts-as-decline.md)
- [A failed `Answer` or `Update` changed which candidates the filter passes](bugs/failed-description-changes-filter.md)
- [A failed Login displaced another device later](bugs/failed-login-takes-over-later.md)
- [Retries after 5xx used up an endpoint's rate limit](bugs/failed-pushes-use-up-budget.md)
- [A failed Resume dropped a pending logout](bugs/failed-resume-drops-logout.md)
- [The outage of one push service stopped the pushes of all others](bugs/failed-service-stops-all-pushes.md)
- [Only the log showed that a spine could not save its takeovers](bugs/failed-snapshot-was-only-logged.md)
- [The retries for one failing push service filled the gateways](bugs/failing-service-fills-gateways.md)
- [A simulated phone that had fallen back to another region stayed away throughout a cut](bugs/fallback-region-outlasts-a-cut.md)
- [One spine without a path to the lighthouses made `submit` of a list fail](bugs/faulty-spine-blocked-a-confirmation.md)
- [A ringing phone waited 7 s for a new TURN credential](bugs/fence-delays-turn-credential.md)
- [A bootstrap file did not keep a phone from a revoked portal](bugs/file-did-not-exclude-a-revoked-portal.md)
- [A bootstrap file made a restricted phone contact other regions](bugs/file-made-restricted-phone-leave-its-region.md)
- [One byte turned the address filter off](bugs/filter-fails-open.md)
- [A phone that does not wake within 100 s gets a second push (open)](bugs/final-push-is-a-second-push.md)
- [Final pushes exhausted an endpoint's rate limit](bugs/final-pushes-exhaust-rate-limit.md)
- [A lighthouse without a list that started before its group installed a refused one](bugs/first-lighthouse-accepts-refused-list.md)
- [A first login left an attachment for its whole lease](bugs/first-login-leaves-attachment.md)
- [A short call during a first suspension was lost](bugs/first-suspension-loses-call.md)
- [No gate saw one overloaded leader](bugs/followers-hid-their-leader.md)
- [After a forced recovery, awake phones did not restore their push tokens](bugs/forced-recovery-loses-push-tokens.md)
- [A foreign delay prolonged an overload without bound](bugs/foreign-delay-prolonged-overload.md)
- [The acknowledgment of a frame without a lease confirmed a lost proof](bugs/frame-without-lease-confirms-proof.md)
- [Frequent publications kept old directories valid for new phones](bugs/frequent-publications-keep-old-directories.md)
- [A frozen phone that a call's push continued had two attachments at one portal](bugs/frozen-phone-keeps-attachments.md)
- [A roam on a full disk hid a later missed call](bugs/full-disk-hides-missed-call.md)
- [Open: a call to a region with a full uplink times out without `busy`](bugs/full-uplink-gives-timeout.md)
- [After a gap that followed its wake, a phone rang late](bugs/gap-after-wake-discards-proven-attachment.md)
- [A gap of 5 to 10 s ended a waiting call as `gone`, or reported it as missed](bugs/gap-ends-waiting-call.md)
- [The SIP gateway dropped connected calls](bugs/gateway-drops-connected-call.md)
- [The SIP gateway repeated descriptions in the wrong role](bugs/gateway-offer-answer-errors.md)
- [A push gateway looked healthy while all its pushes failed](bugs/gateway-was-healthy-while-its-pushes-failed.md)
- [A gateway without a softphone showed that it runs](bugs/gateway-without-softphone-responds.md)
- [A cluster test failed now and then at its start](bugs/generated-sources-fail-test-build.md)
- [A missed call was never reported if its caller was gone during a paused claim](bugs/gone-strands-paused-claim.md)
- [A grant expired behind copies of its own invite](bugs/grant-expires-behind-invite-copies.md)
- [A group's outage marks its phones at a portal](bugs/group-outage-marks-phones.md)
- [A record that repairs handles understated the age of its call's attempt](bugs/handle-repair-understates-age.md)
- [The round trip of a handshake marked a new attachment's repair policy](bugs/handshake-marks-repair-policy.md)
- [A hang-up was lost if its sender closed, and late after an outage](bugs/hangup-lost-after-close.md)
- [`Suspend` and `Logout` lost a hang-up](bugs/hangup-lost-at-suspend.md)
- [Limit: hang-ups took over 60 s while routers were starved](bugs/hangup-outlasts-starvation.md)
- [A hang-up took the failed transit group again](bugs/hangup-redraws-failed-transit.md)
- [SIGHUP ended programs without their shutdown](bugs/hangup-signal.md)
- [Hang-ups waited behind the wakes of new callers](bugs/hangup-waits-behind-wakes.md)
- [A caller got `busy` while its callee rang](bugs/held-busy-follows-a-claim.md)
- [A held invite kept its leftover lifetime, so the call was lost and `Suspend` blocked](bugs/held-invite-keeps-leftover-lifetime.md)
- [A regional lighthouse holds the directory key of the whole network (open)](bugs/home-holds-the-directory-key.md)
- [A hotline's block did not hold](bugs/hotline-block-does-not-hold.md)
- [A block ended the waits of all withheld callers](bugs/hotline-block-expels-withheld-callers.md)
- [A callback that was requested at the caller's turn waited two minutes](bugs/hotline-callback-at-turn-waits.md)
- [A callback request lost the position of its call](bugs/hotline-callback-loses-position.md)
- [A callback request was lost with a lone instance's disk](bugs/hotline-callback-on-one-disk.md)
- [Callers lost their turn, or were refused by an empty queue](bugs/hotline-caller-loses-turn.md)
- [A failed instance's clock reverted an operator's state after a restart](bugs/hotline-clock-reverts-operator.md)
- [An operator with a closed page was dropped without notice](bugs/hotline-closed-page-never-pauses.md)
- [An operator behind a cut kept its hotline open](bugs/hotline-cut-off-operator.md)
- [A distant standby never took over, and a displaced instance took the identity back](bugs/hotline-fixed-standby-timeouts.md)
- [A standby's copy of the hotline's profile became unusable](bugs/hotline-idle-profile-outdated.md)
- [A phone erased its copy of a callback request that it had not rejected](bugs/hotline-ignored-callback-loses-receipt.md)
- [A hotline's log named operators](bugs/hotline-log-names-operator.md)
- [A sleeping operator's logout was slow, could fail, and could ring](bugs/hotline-logout-while-asleep.md)
- [One member was called back twice at once](bugs/hotline-member-has-two-callbacks.md)
- [Missed callbacks lengthened the hold after a restart](bugs/hotline-missed-callbacks-extend-hold.md)
- [A hotline missed an operator's last report](bugs/hotline-misses-operator-report.md)
- [An operator stayed signed out after a logout, a login and a suspension](bugs/hotline-operator-signed-out-after-login.md)
- [A restart forgot what kept callers from an operator](bugs/hotline-operator-state-in-memory.md)
- [An outage of an operator's lighthouses kept the hotline open, and cost the first caller its turn](bugs/hotline-operators-group-down.md)
- [An outage of a hotline's own lighthouses expelled its waiting callers](bugs/hotline-own-outage-expels-callers.md)
- [A hotline's probes filled its operators' inboxes](bugs/hotline-probes-fill-inbox.md)
- [Receipts of callback requests used up a hotline's admission](bugs/hotline-receipts-use-up-admission.md)
- [A hotline with busy operators refused most of 20 callers a second](bugs/hotline-refuses-below-its-rate.md)
- [A rejected callback rang again](bugs/hotline-rejected-callback-rings-again.md)
- [A rejected caller waited four minutes beside a free operator](bugs/hotline-rejection-lasts-twice.md)
- [A repeated callback request shared the fate of the earlier one](bugs/hotline-repeated-callback-lost.md)
- [A returning instance reverted a sign-in, and expelled waiting callers](bugs/hotline-returning-instance-reverts-state.md)
- [A rush refused the members who answered their callbacks](bugs/hotline-rush-refuses-answered-callbacks.md)
- [A lasting rush starved a hotline's operators and its standby](bugs/hotline-rush-starves-operators.md)
- [An operator who suspended during an outage of the hotline stayed busy](bugs/hotline-sleeping-operator-stays-busy.md)
- [A standby displaced a healthy instance](bugs/hotline-standby-displaces-healthy-instance.md)
- [A standby erased the missed calls of its own profile](bugs/hotline-standby-erases-missed-calls.md)
- [A wiped standby kept running](bugs/hotline-standby-survives-wipe.md)
- [An instance's start reverted an unblock](bugs/hotline-start-redates-block.md)
- [A hotline's status was healthy while nobody could be served](bugs/hotline-status-hides-outage.md)
- [Ended callbacks could fill a hotline's file](bugs/hotline-table-outgrows-its-file.md)
- [A caller whose media no operator could use waited for an hour](bugs/hotline-unusable-media-waits.md)
- [An idle link tested its MTU only once](bugs/idle-link-keeps-its-mtu.md)
- [The repair policy told a woken phone from idle ones](bugs/idle-radio-marks-repair-policy.md)
- [Open: an ignored caller causes a second push](bugs/ignored-caller-causes-final-push.md)
- [A blocked caller caused a second push if the woken phone closed](bugs/ignored-caller-pushes-twice.md)
- [The gateway ends the call of a softphone that ignores INFO and re-INVITE (open)](bugs/ignored-reinvite-ends-call.md)
- [The wait for confirmed detaches lost attachments and acknowledgments](bugs/interrupted-departure.md)
- [Control-C during an outgoing ring reported `power_off`](bugs/interrupted-ring-reports-power-off.md)
- [An interrupted wake or a rolling restart lost the missed call](bugs/interrupted-wake-loses-call.md)
- [An invite carried a certificate that had been replaced](bugs/invite-carries-replaced-certificate.md)
- [Open: an invite waits for its schedule after its caller's outage](bugs/invite-waits-after-caller-outage.md)
- [A portal whose region reached no spine was ready](bugs/isolated-portal-is-ready.md)
- [A site that was cut off from the others kept attracting traffic](bugs/isolated-site-attracts-traffic.md)
- [`issuer invite` with a clock that was ahead deleted valid codes](bugs/issuer-clock-deletes-codes.md)
- [Codes from a clock that was ahead expired late](bugs/issuer-clock-extends-codes.md)
- [An issuer with a wrong clock signed memberships that outlasted their revocations](bugs/issuer-clock-outlasts-revocation.md)
- [A restored snapshot of the issuer's disk made spent codes valid](bugs/issuer-disk-snapshot.md)
- [The issuer looked healthy while its disk hung](bugs/issuer-was-healthy-while-its-disk-hung.md)
- [Jitter starved the logins after a cut](bugs/jitter-starved-logins-after-a-cut.md)
- [The JSON console ignored a field, and dropped replies at quit](bugs/json-console-commands.md)
- [Open: a kill just after the profile has recorded a call loses that call](bugs/kill-after-saved-ring-loses-call.md)
- [A kill after a takeover lost a call](bugs/kill-after-takeover-loses-call.md)
- [Open: a kill during or after a login loses a short attempt](bugs/kill-during-login-loses-short-attempt.md)
- [A phone that was killed during its wake lost the call](bugs/kill-during-wake-loses-call.md)
- [The wake of a killed phone left two attachments with one address](bugs/killed-phone-leaves-attachments.md)
- [A second kill lost the missed call](bugs/killed-phone-loses-call.md)
- [A lagging portal paused a visitor's hang-up after a repair](bugs/lagging-portal-paused-a-hangup.md)
- [The media relay truncated large RTP packets](bugs/large-rtp-packet-truncated.md)
- [A late ACK moved a dialog back to its closed connection](bugs/late-ack-moves-dialog-back.md)
- [`MistCallsFail` fired after 4.6 minutes instead of 3](bugs/late-calls-fail-alert.md)
- [Open: a late wake for a dead caller marks the callee at its portal](bugs/late-dismissal-marks-callee.md)
- [Two fixes marked a callee more than 10 s after its call](bugs/late-frames-mark-callee.md)
- [A call that met no leader was reported in the minute before it](bugs/late-record-predates-its-call.md)
- [Refusals came late when the load stepped past the capacity](bugs/late-refusals.md)
- [A first wake on a thin link kept abandoning handshakes after its call](bugs/late-response-leaves-handshakes.md)
- [A Suspend that started just before another returned woke the phone](bugs/late-suspend-wakes-phone.md)
- [A later fragment used up an attempt's only push](bugs/later-fragment-uses-up-push.md)
- [A leader that received nothing kept its role for 3 s](bugs/leader-without-input.md)
- [A group with a member of 569f4cb sent a final push after a verdict](bugs/legacy-member-causes-final-push.md)
- [A lighthouse's wrong clock raised alerts about healthy services](bugs/lighthouse-clock-fails-service-checks.md)
- [A lighthouse served without a revocation that only a list had](bugs/lighthouse-serves-without-missed-list.md)
- [A lighthouse showed the identities of a stopped portal](bugs/lighthouse-shows-stopped-portal.md)
- [A starved router began to refuse after 10 s](bugs/limiter-counted-intervals.md)
- [The oracle refused a linearizable history](bugs/linearizability-search-exhausted.md)
- [No link started above a round trip of 1 s](bugs/link-connect-timeout.md)
- [A lighthouse that had lost most of its links did not release a held invite](bugs/link-outage-loses-held-call.md)
- [A link stayed throttled on a longer, lossy route](bugs/link-stays-throttled.md)
- [`submit` confirmed a revocation that was not in effect](bugs/list-confirmed-by-its-version.md)
- [A list without a header could certify private notes as names](bugs/list-without-header-certifies-notes.md)
- ["Lock now" and "Erase everything" reached one tab](bugs/lock-and-erase-miss-other-tabs.md)
- [After a loss of all disks, a device that had logged out reverted another device's login](bugs/logged-out-device-reverts-login.md)
- [A Login that timed out in its fence left both devices offline](bugs/login-cancelled-in-fence.md)
- [A login on the only device hid a missed call](bugs/login-hides-missed-call.md)
- [A Login lost to a restart of the old device](bugs/login-loses-to-old-device.md)
- [A login restored a subscription that a takeover had ended](bugs/login-restores-ended-subscription.md)
- [A login was reverted after a loss of data and a move](bugs/login-reverted-after-move.md)
- [Logins still overflowed the uplink after they had been told to yield](bugs/logins-kept-their-share-of-an-overflow.md)
- [Logins starved behind another flow's queue, and overflowed their own](bugs/logins-misjudge-an-uplinks-queue.md)
- [The logins of a storm overflowed a nearly full uplink](bugs/logins-overflowed-the-uplink.md)
- [`Logout` sent no hang-up during a resume or an outage](bugs/logout-during-resume-or-outage.md)
- [`mist phone` acknowledged calls that it had not shown](bugs/logout-erases-missed-calls.md)
- [A logout or a signal hid a script's failed takeover](bugs/logout-hides-failed-takeover.md)
- [After a move of slots, a moved phone's long answers never arrived](bugs/long-answer-after-a-move.md)
- [A long invite that crossed a suspension never rang](bugs/long-invite-crosses-suspension.md)
- [A killed phone did not show an abandoned long invite](bugs/long-invite-to-killed-phone.md)
- [A longer, lossy route counted as a full queue](bugs/longer-lossy-route.md)
- [A loss of all disks during a wake's fence ended its call as `superseded`](bugs/loss-during-fence-ends-call.md)
- [The rule `lost-call` took the push of a query for that of an attempt across a cut](bugs/lost-call-across-a-cut.md)
- [The rule `lost-call` excused real losses and reported false ones](bugs/lost-call-rule.md)
- [One lost detach showed a callee for up to 17 s](bugs/lost-detach-marks-slow-callee.md)
- [One lost abandon, or two lost packets of a suspension, left an attachment that showed the callee](bugs/lost-packets-leave-attachments.md)
- [The file of a lost publication locked its holder out](bugs/lost-publication-locked-its-holder-out.md)
- [A failed portal and one lost response made a wake register twice](bugs/lost-response-registers-twice.md)
- [The backoff of a lost wake outlasted the attempt that had caused it](bugs/lost-wake-outlasts-an-attempt.md)
- [A link in a saved mail's headers or in a forwarded mail was not found](bugs/mail-headers-and-forwards.md)
- [The manual lacked the steps of four repairs](bugs/manual-lacked-steps-for-regional-members.md)
- [With 1,000 portals, the portals refused no invite](bugs/many-portals-did-not-limit.md)
- [A softphone that used STUN had no media](bugs/mapped-softphone-has-no-media.md)
- [A NAT mapping probe linked two addresses of a phone](bugs/mapping-probe-links-addresses.md)
- [One member fills a portal and a region's redirects for good](bugs/member-fills-portal.md)
- [Members at home missed a rotation during a cut](bugs/members-missed-a-rotation-in-a-cut.md)
- [A missed call was shown after its caller was blocked](bugs/missed-call-outlasts-block.md)
- [A call that had been reported as missed rang three minutes later](bugs/missed-call-rings-later.md)
- [A lighthouse that had missed a verdict sent another push](bugs/missed-verdict-causes-push.md)
- [Open: a lighthouse that has missed a verdict makes a restored profile show a call that rang](bugs/missed-verdict-shows-rung-call.md)
- [A call can cause no push, or two (open)](bugs/missing-and-extra-pushes.md)
- [`Suspend` failed for a minute after a hang-up without a receipt](bugs/missing-receipt-fails-suspend.md)
- [A misspelled request to withhold the caller ID placed a call with it](bugs/misspelled-withhold-shows-caller.md)
- [A lighthouse group that never ran could not be removed by the manual](bugs/mistaken-group-could-not-be-removed.md)
- [A group with members of two releases held an invite twice](bugs/mixed-group-holds-an-invite-twice.md)
- [Lighthouses of the release crashed beside upgraded ones](bugs/mixed-lighthouses-crash.md)
- [A phone on UDP did not notice a move to a network that routes only to its proxy](bugs/move-behind-proxy-unnoticed.md)
- [A move from a 569f4cb group to an upgraded group never started](bugs/move-from-earlier-release-stalls.md)
- [One cut link stalled a move of slots](bugs/move-stalls-on-cut-link.md)
- [After a move of slots, a short wake showed no missed call](bugs/moved-invite-reaches-one-member.md)
- [Media that a re-INVITE moved to another host stayed at the old one](bugs/moved-media-stays-at-old-host.md)
- [Routers that returned with a longer uptime expired the held invites of every region](bugs/moved-routers-expire-held-invites.md)
- [A suspended phone got no push after a move](bugs/moved-suspended-phone.md)
- [Four mutants passed whatever their own patch did](bugs/mutants-exposed-by-another-patch.md)
- [A phone missed calls for 30 minutes after its NAT shortened its timeout](bugs/nat-shortens-timeout.md)
- [A new identity registered as the wiped one](bugs/new-identity-adopts-wiped-state.md)
- [A woken phone reported a call as missed while its caller waited](bugs/new-leader-reports-a-waiting-call.md)
- [A phone with an older directory removed the candidates of a new TURN server](bugs/new-relay-candidate-removed.md)
- [The documented replacement of the TURN secret failed calls](bugs/new-turn-secret-fails-calls.md)
- [A new bootstrap file did not introduce the authority's new key](bugs/newer-bootstrap-lacks-authority.md)
- [A choice in a notification also applied to the next call](bugs/notification-choice-hits-later-call.md)
- [Each notification fetched its icon from the web host](bugs/notification-icon-reaches-web-host.md)
- [Listing notifications deleted one that was being shown](bugs/notification-listing-deletes-notification.md)
- [A running phone that was offline kept the time of its last call](bugs/offline-phone-keeps-call-time.md)
- [Long after a loss of data, routine operations stopped waiting calls from ringing](bugs/old-loss-stops-waiting-calls.md)
- [A phone of 569f4cb showed an answered call as missed after a logout](bugs/old-phone-misses-answered-call-after-logout.md)
- [One phone's failing endpoint raised the alert for its whole push service](bugs/one-endpoint-raised-the-push-alert.md)
- [An operator's hang-up was lost once its next caller had rung](bugs/operator-ignores-earlier-caller.md)
- [A softphone rang twice after an outage of the gateway](bugs/outage-rings-softphone-twice.md)
- [Two fuzz targets failed on correct behavior](bugs/outdated-fuzz-targets.md)
- [A lighthouse with an outdated revocation list served revoked members](bugs/outdated-revocation-list.md)
- [A suspension that overlapped the wake skipped the renewal and the return to listed portals](bugs/overlapping-suspend-skips-background-work.md)
- [Overlapping calls of `Suspend` returned errors with a wrong cause](bugs/overlapping-suspends-report-wrong-errors.md)
- [The first of two overlapping Suspends returned nil, and the phone woke again](bugs/overlapping-suspends-wake-phone.md)
- [An overloaded portal kept a hash of a woken phone's address](bugs/overloaded-portal-keeps-address-hashes.md)
- [A passphrase file in another encoding locked its owner out](bugs/passphrase-file-encoding.md)
- [A new passphrase kept the record key](bugs/passphrase-keeps-record-key.md)
- [A lighthouse that was paused during a wake sent a second push](bugs/pause-during-wake-causes-second-push.md)
- [Open: lighthouses that were paused together serve without the list that they have missed](bugs/paused-lighthouses-serve-without-list.md)
- [A paused lighthouse repeated a push that another had completed](bugs/paused-member-repeats-push.md)
- [A registration waited for a notice that no portal would send](bugs/paused-request-outlived-its-notice.md)
- [A phone of a new network kept using the seized one's portals](bugs/phone-kept-its-former-network.md)
- [A stopped portal's phones stood out in a lighthouse's log](bugs/portal-loss-shows-in-log.md)
- [The probes of idle links kept an uplink full](bugs/probes-fill-uplink.md)
- [The profile kept the exact times of calls](bugs/profile-keeps-ring-times.md)
- [A snapshot on a narrow link was starved by its own progress messages](bugs/progress-starves-snapshot.md)
- [A proxy that closed its tunnel failed the call](bugs/proxy-closes-turn-tunnel.md)
- [A phone behind a proxy missed a new source address](bugs/proxy-hides-network-change.md)
- [Each publication ended the limits of an overload](bugs/publication-ended-limits.md)
- [A publication erased the keys of current handles](bugs/publication-erased-current-epoch.md)
- [A repeated publication did not list the changes of a killed one](bugs/publication-omits-changes.md)
- [Each publication prolonged the use of seized keys](bugs/publication-prolonged-seized-keys.md)
- [The push of a missed call was lost with its leader](bugs/push-lost-with-its-leader.md)
- [Two settings of the push gateway were accepted, but woke no phone](bugs/push-settings-that-could-not-work.md)
- [A router that returned on another machine was ready, but quarantined](bugs/quarantined-router-is-ready.md)
- [A link with a query did not open the installed web phone](bugs/query-bypasses-web-cache.md)
- [A peer could confirm a guess of a withheld caller or of a hotline's operator](bugs/query-confirms-hidden-peer.md)
- [The checker took the push of a query for a lost call](bugs/query-push-is-judged-lost-call.md)
- [`mist phone` ignored `quit` during a stalled login](bugs/quit-waits-for-login.md)
- [Quoted strings in Contact were refused or altered](bugs/quoted-contact-parameters.md)
- [Rapid takeovers let an earlier holder revert a login after a loss of all disks](bugs/rapid-takeovers-revert-login.md)
- [A device that rapid takeovers had displaced rang after a loss of all disks](bugs/rapid-takeovers-void-tombstone.md)
- [Adding the issuer again revived its revoked key](bugs/readded-issuer-revives-key.md)
- [Adding push gateways or TURN servers again revived their secret](bugs/readded-service-revives-secret.md)
- [All members were ready while a demotion still held](bugs/ready-during-a-demotion.md)
- [A region that was rebuilt during a cut refuses updates (open)](bugs/rebuilt-region-refused-updates.md)
- [An end was lost if it went by identity while its recipient's binding was lost](bugs/receipt-by-identity-loses-end.md)
- [A lighthouse confirmed a hang-up that it could not deliver](bugs/receipt-without-a-spine.md)
- [A pushed call got no record after a partition of its leader](bugs/record-lost-after-partition.md)
- [`recover` accepted an outdated revocation list](bugs/recovery-accepts-outdated-list.md)
- [An old disk's forced recovery excluded the only current member](bugs/recovery-count-crosses-histories.md)
- [A recovery from before a move and its reversal erased rows that the snapshot held](bugs/recovery-erases-returned-slots.md)
- [`authority recover` forgot the revocation of a removed router](bugs/recovery-forgets-revoked-routers.md)
- [A recovery forgot revoked portals and the issuer's settings](bugs/recovery-forgot-revoked-portals.md)
- [A recovery hid changes of TURN servers and push](bugs/recovery-hides-server-changes.md)
- [A forced recovery waited for a failed member](bugs/recovery-keeps-stale-floor.md)
- [A recovery of the authority locked out members who had joined by link](bugs/recovery-locked-out-members-with-links.md)
- [No list followed the revocations that routers had refused](bugs/recovery-omits-revocation-list.md)
- [`recover` undid `rotate activate`](bugs/recovery-reactivates-authority-key.md)
- [`authority recover` brought back seized issuer and push keys](bugs/recovery-restores-service-keys.md)
- [A caller who had redialed caused no push](bugs/redial-gets-no-push.md)
- [A redial of a hidden call showed the caller's name](bugs/redial-shows-hidden-caller.md)
- [A device that returned from a long outage missed its takeover](bugs/redirect-after-outage-hides-takeover.md)
- [After a move of slots, a hotline's caller waited beside free operators](bugs/referral-after-a-move.md)
- [A group could not open the refreshes of a referred phone](bugs/refresh-after-referral.md)
- [A phone kept a binding whose handle had a wrong epoch](bugs/refresh-keeps-unusable-handle.md)
- [A caller got declined while its callee's other device rang](bugs/refusal-after-another-ring.md)
- [A caller forgot an attempt that was refused after a roam](bugs/refusal-after-roam-forgets-attempt.md)
- [The refusals of a wake's registration marked its attachment during a cut](bugs/refusals-in-a-cut-mark-callee.md)
- [A caller whose age report was refused got `timed_out`, not `busy`](bugs/refused-age-report-gives-timeout.md)
- [The callee of a refused attempt waited without end](bugs/refused-attempt-strands-callee.md)
- [After a refused revocation list, each rejoin of a lighthouse took 15 s](bugs/refused-list-delays-rejoin.md)
- [A phone without a portal kept the delay of a refused replacement](bugs/refused-replacement-delays-calls.md)
- [Monitoring missed a portal that refused every WebSocket](bugs/refused-websockets-are-not-reported.md)
- [An attempt went unreported while the target of its callee's move had no leader](bugs/released-slot-loses-attempts.md)
- [A move lost the attempts of its callers, and delayed the reports of other slots](bugs/released-slot-loses-callers.md)
- [The steps that remove a mistaken lighthouse group made members unreachable](bugs/removal-of-a-mistaken-group-stopped-calls.md)
- [The members of a removed home stayed `online`](bugs/removed-home-stays-online.md)
- [The removal of the last TURN server or push gateway counted as a revocation](bugs/removed-turn-server-counted-as-a-revocation.md)
- [A renewal showed a woken phone's address while the issuer was down](bugs/renewal-marks-woken-callee.md)
- [A woken phone rang, and its answer never connected](bugs/renewal-replaces-invite-session.md)
- [A renewal never completed on a very thin link](bugs/renewal-times-out-in-thin-queue.md)
- [One source held more than 1,200 TURN allocations](bugs/reopened-turn-flow-escapes-limits.md)
- [Heavy reordering of a busy link counted as loss](bugs/reordering-counts-as-loss.md)
- [A woken phone on a slow link never rang for a long invite](bugs/repeated-ack-stalls-long-invite.md)
- [A repeated `encrypt` destroyed the records, and a failed one locked the profile](bugs/repeated-encrypt-destroys-records.md)
- [A repeated key in the contacts file unblocked callers](bugs/repeated-key-unblocks-callers.md)
- [A repeated `publish` omitted the files of the failed one](bugs/repeated-publication-omits-files.md)
- [A group that returned on other machines got no call for 10 s](bugs/replaced-group-is-quarantined.md)
- [A lighthouse rerouted expired invites after its clock had stopped](bugs/reroute-after-a-stop.md)
- [A move of slots or a key rotation caused a second push](bugs/resealed-invite-pushes-twice.md)
- [A rolling restart lost a call that needed a late wake](bugs/restart-drops-final-push.md)
- [A restart of the second member stalled a forced recovery](bugs/restart-during-forced-recovery.md)
- [A restart of a group forgot that a push subscription had ended](bugs/restart-forgets-gone-subscription.md)
- [A restart of the whole group lost a tombstone that had not left yet](bugs/restart-loses-unsent-tombstone.md)
- [A busy callee ignored new calls for 4 s after a restart](bugs/restart-with-full-memory-ignores-calls.md)
- [A call outlasted the restart of a softphone that does not register](bugs/restarted-softphone-keeps-call.md)
- [A restored binding returned to an earlier tenure](bugs/restoration-lowers-tenure.md)
- [A group restored displaced devices before its tombstones were back](bugs/restoration-precedes-tombstones.md)
- [A sleeping phone's saved hang-up never arrived after a key rotation](bugs/restored-end-suppresses-gone.md)
- [A restored profile showed a missed call again](bugs/restored-profile-repeats-missed-call.md)
- [A restricted phone that had lost its portals searched every region](bugs/restricted-phone-failed-open.md)
- [After a loss of all disks, a `Resume` displaced the device that was logged in](bugs/resume-displaces-after-loss.md)
- [Memberships of a retired authority key kept working](bugs/retired-authority-key-resumes.md)
- [A retired region ended its phones' calls without telling the peers](bugs/retired-region-drops-calls.md)
- [Retiring a signer erased the missed calls of a phone's own contacts](bugs/retired-signer-erases-missed-calls.md)
- [A slow leader handed over to members whose disks could not complete the handover](bugs/retransmission-hides-slow-disk.md)
- [Retransmissions marked a phone at its portal](bugs/retransmissions-mark-phone.md)
- [Retransmissions sustained the overflow after a repair](bugs/retransmissions-sustained-an-overflow.md)
- [Slots that waited for their return kept other slots unserved](bugs/returning-slots-block-export.md)
- [A reverted update discarded the candidate of a later ICE restart](bugs/reverted-update-discards-candidate.md)
- [A revocation reached neither an idle phone nor the peer of its call](bugs/revocation-is-not-reported.md)
- [A group with eight keys could not lose a router](bugs/revocation-refused-at-eight-keys.md)
- [A long revocation list delayed the notice to a revoked phone](bugs/revocation-scan-reads-list.md)
- [A revoked member's waiting attempt rang a later wake](bugs/revoked-caller-rings-a-later-wake.md)
- [A revoked gateway reported its callee as unavailable](bugs/revoked-gateway-blames-callee.md)
- [A callee kept ringing after its caller had got busy](bugs/ring-outlasts-busy.md)
- [A ring outlasted the gateway or the calling softphone](bugs/ring-outlasts-gateway.md)
- [A ringback left before the application had the call](bugs/ringback-before-queue.md)
- [A busy gateway caused a ringback](bugs/ringback-before-rejection.md)
- [A rolling restart by the runbook made phones register](bugs/rolling-restart-causes-registrations.md)
- [A displaced device stayed online after a rolling restart](bugs/rolling-restart-drops-takeover-notice.md)
- [Open: a rolling restart drops a verdict, so a push follows it](bugs/rolling-restart-drops-verdict.md)
- [A rolling restart was faster than the copies of held invites](bugs/rolling-restart-outruns-copies.md)
- [A rotation of the core's keys during a cut lost hang-ups, and delayed rings after the repair](bugs/rotation-in-cut-loses-hangups.md)
- [A connected call lost its signaling after an outage during a key rotation](bugs/rotation-strands-connected-call.md)
- [A router that joined during a key rotation could not open the handles in use](bugs/router-joins-during-rotation.md)
- [A call that had rung was shown as missed after a logout](bugs/rung-call-shown-as-missed.md)
- [A running phone kept using a home that its new file revoked](bugs/running-phone-kept-a-revoked-home.md)
- [The end of a script's input abandoned its takeover](bugs/scripted-takeover-abandoned.md)
- [A script's takeover exited with status 0 if no portal answered](bugs/scripted-takeover-without-portals.md)
- [The SDK's search loaded the portals of a region that was cut off, and left them at the repair](bugs/sdk-search-during-a-cut.md)
- [An SDK phone stayed at two portals without relays](bugs/sdk-stayed-at-isolated-portals.md)
- [Incomplete or escaped SDP skipped the address filter](bugs/sdp-fragment-skips-filter.md)
- [A softphone's second account ended its outgoing ring](bugs/second-account-ends-attempt.md)
- [A second bootstrap file erased the portals of the first](bugs/second-bootstrap-file-erased-the-first.md)
- [A traveler who fetched two directories was locked out during a cut](bugs/second-directory-locked-a-traveler-out.md)
- [A second gateway ignores an endpoint's Retry-After (open)](bugs/second-gateway-ignores-retry-after.md)
- [One process showed a call as missed, and another of the same device then rang](bugs/second-process-misses-ringing-call.md)
- [A lighthouse that had gone back to 569f4cb reported a loss of all disks](bugs/second-upgrade-refuses-data.md)
- [A Secret appeared in a JSON log](bugs/secret-in-json-log.md)
- [Three seeds of the explorer failed](bugs/seeds-that-still-fail.md)
- [Seized keys outlasted `sign`, and a rollback passed after 256 versions](bugs/seized-keys-outlast-sign-and-lineage.md)
- [One seized router could confirm a revocation list](bugs/seized-router-confirmed-a-list.md)
- [A blocked member could cause reports from invented addresses](bugs/self-made-certificate-is-reported.md)
- [Calls rang late after a phone's two portals crashed in turn](bugs/sequential-portal-crashes.md)
- [SetRegion on a suspended phone kept the saved route](bugs/set-region-keeps-route.md)
- [The authority accepted a lighthouse on a portal's host](bugs/shared-host-in-url-or-admin-address.md)
- [A short call to a suspended phone got no push after a restart or a partition](bugs/short-call-gets-no-push.md)
- [A suspension's short lease showed a callee on a slow link](bugs/short-lease-marks-slow-callee.md)
- [An outage of 7 to 9 s ended a call that had not rung yet](bugs/short-outage-ends-deferred-ring.md)
- [A short wake that ended by a second kill left two attachments](bugs/short-wake-keeps-predecessor.md)
- [Control-C did not end a command that read standard input](bugs/signal-ignored-during-input.md)
- [A silent caller's mark lasted for up to 16 s](bugs/silent-caller-mark-lasts-too-long.md)
- [The return to a wake's first portals delayed the ring if they stayed silent](bugs/silent-first-portals-delay-ring.md)
- [A TURN server that was down delayed the ring or the answer by 5 s](bugs/silent-turn-server-delays-call.md)
- [A call to a silent WebSocket phone marked its socket](bugs/silent-websocket-marks-callee.md)
- [The simulation reported a live invite as expired](bugs/simulation-mistakes-drift-for-a-clock-stop.md)
- [A busy SIP gateway ignored callers and softphones](bugs/sip-gateway-drops-calls-of-a-burst.md)
- [The SIP gateway treated a hotline's calls as ordinary ones](bugs/sip-gateway-ignores-hotlines.md)
- [The SIP gateway rang a softphone for a call that had ended](bugs/sip-invite-outlasts-its-call.md)
- [The SIP gateway delayed, withheld and miscounted reports](bugs/sip-reports-blocked-or-miscounted.md)
- [A slow clock or a forced recovery left the version floor too low](bugs/slow-clock-lowers-version-floor.md)
- [A phone with a slow clock never renewed its membership](bugs/slow-clock-prevents-renewal.md)
- [On a slow disk, a roam never completed](bugs/slow-disk-restarts-roam.md)
- [Slow disks made a group refuse calls](bugs/slow-disks-refuse-calls.md)
- [One slow push gateway made its lighthouses refuse half of all calls](bugs/slow-gateway-refuses-calls.md)
- [Frames took a path of seconds instead of a detour](bugs/slow-path-preferred-to-detour.md)
- [A wake with a slow radio replaced a failed portal late](bugs/slow-radio-delays-replacement.md)
- [A `Resume` that timed out behind a slow write did not wake the phone](bugs/slow-write-cancels-wake.md)
- [With one group at each level, single restarts lost held invites](bugs/small-network-loses-held-call.md)
- [A snapshot on a slow link never ended](bugs/snapshot-never-ends.md)
- [Behind a SOCKS proxy, a phone never logged in above a round trip of 3 s](bugs/socks-proxy-on-slow-link.md)
- [A softphone that registered during a ring rang twice](bugs/softphone-rings-twice.md)
- [A wake left spare WebSockets, which marked the callee](bugs/spare-websocket-marks-callee.md)
- [The spines' metrics counted redirects and takeovers exactly](bugs/spine-counters-were-exact.md)
- [A seized spine could evict the authentic tombstones](bugs/spine-evicts-tombstones.md)
- [Two spine groups could share a bit of the health report](bugs/spine-groups-share-a-health-bit.md)
- [A restart of the spines after a loss of all disks left bindings without push tokens](bugs/spine-restart-loses-push-tokens.md)
- [Spines sent frames to the wrong part of a split region](bugs/split-region-drops-frames.md)
- [The login of a stale backup showed a call that had rung as missed](bugs/stale-backup-shows-rung-call.md)
- [Publishing again did not correct a new router's first bundle](bugs/stale-first-bundle.md)
- [Damage inside a valid page of `issuer.db` restored codes and lost members](bugs/stale-issuer-page.md)
- [A broken NAT entry cut a router off until its restart](bugs/stale-nat-flow.md)
- [A phone kept an outdated NAT64 prefix](bugs/stale-nat64-prefix.md)
- [A router kept the corrected clock error of neighbors that ran an earlier release](bugs/stale-neighbor-clock.md)
- [A relay with stale keys stayed ready beside stale neighbors](bugs/stale-relay-outvoted.md)
- [A spine that missed an update dropped the frames for an added region](bugs/stale-spine-dropped-added-region.md)
- [An idle gateway that stalled deferred the retries of failed pushes](bugs/stall-defers-retries.md)
- [A stall of a leader or a gateway refused calls although the gateways were idle](bugs/stall-shrinks-push-window.md)
- [A stalled write during `Suspend` blocked the whole phone](bugs/stalled-write-blocks-phone.md)
- [A stalling or starved leader kept its role under load](bugs/stalling-leader-keeps-role.md)
- [A leader without CPU time refused logins beside idle members](bugs/starved-leader-keeps-role.md)
- [A starved portal dropped hang-ups](bugs/starved-routers-drop-hangups.md)
- [A phone's status alternated while its portals disagreed](bugs/status-alternates-with-portals.md)
- [A router whose clock stopped with all its neighbors understated ages](bugs/stop-with-all-neighbors-lowers-age.md)
- [An expired invite passed a router that had no evidence of its own stop](bugs/stop-without-a-running-neighbor.md)
- [A superseded device rang after two neighbors' clocks stopped together](bugs/stopped-clocks.md)
- [A phone that stopped during a long invite got no push](bugs/stopped-during-long-invite.md)
- [A held invite's age was too low after most neighbors' clocks had stopped](bugs/stopped-majority-lowers-held-age.md)
- [Open: a superseded phone rings after its own clock has stopped](bugs/stopped-phone-clock.md)
- [The repair of a cut overflowed the uplink](bugs/storm-after-a-cut.md)
- [A stray tap erased data or dialed someone](bugs/stray-tap-destroys-data.md)
- [`SetPushSubscription` hid an ended subscription](bugs/subscribe-hides-gone-subscription.md)
- [`SetPushSubscription` failed among overlapping Suspends](bugs/subscription-fails-among-suspends.md)
- [SetPushSubscription failed during a Suspend](bugs/subscription-fails-during-suspend.md)
- [A device that had reported `superseded` restored itself after a loss of all disks](bugs/superseded-device-restores-itself.md)
- [A waiting Suspend overrode a later Resume](bugs/suspend-overrides-later-resume.md)
- [A suspension discarded a hang-up that no lighthouse had received](bugs/suspension-discards-hangup.md)
- [A suspension discarded a rejection that had not arrived](bugs/suspension-discards-rejection.md)
- [Writes and wipes did not follow symbolic links](bugs/symbolic-link-not-followed.md)
- [A burst of takeovers was acknowledged before its tombstones had left](bugs/takeover-burst-outruns-tombstones.md)
- [The takeover horizon hides a call that never rang](bugs/takeover-horizon-hides-later-call.md)
- [One identity's takeovers stalled its group](bugs/takeovers-stall-group.md)
- [The console truncated a long line in a terminal](bugs/terminal-truncates-line.md)
- [The event loop's tests failed now and then with a port in use](bugs/test-link-port-in-use.md)
- [Ordinary text around a link, a code or an address was refused](bugs/text-around-links-and-codes.md)
- [One throttled gateway kept half of the sleeping phones from ringing](bugs/throttled-gateway-loses-calls.md)
- [A call timed out after a change of network in a cut](bugs/timeout-after-roam-in-cut.md)
- [A tombstone refused `Resume` although no device was logged in](bugs/tombstone-outlasts-logout.md)
- [Tombstones hid rightful holders, and left displaced devices online](bugs/tombstones-misjudge-devices.md)
- [Tombstones did not follow a move of slots](bugs/tombstones-stay-behind-in-move.md)
- [A member's bytes made a torn write count as damage](bugs/torn-write-counts-as-damage.md)
- [Open: a proxy, a browser or a pause keeps the traces of a call](bugs/traceable-websockets.md)
- [A truncated state file lost the gateway's registrations](bugs/truncated-gateway-state.md)
- [A 437 from coturn failed the call](bugs/turn-allocation-mismatch.md)
- [One silent TURN server failed calls although another worked](bugs/turn-failover-exceeds-setup-timeout.md)
- [A reused TURN generation left phones an invalid credential](bugs/turn-generation-reused.md)
- [The gateway's TURN client ignored a proxy and NAT64](bugs/turn-ignores-proxy-and-nat64.md)
- [The TURN server's firewall rules dated each phone's last packet at a portal](bugs/turn-rules-track-phones.md)
- [On a slow link the SIP gateway failed calls although a TURN server worked](bugs/turn-setup-ignores-round-trip.md)
- [The SIP gateway could not call on a slow link](bugs/turn-timeout-on-slow-link.md)
- [Open: two processes of one device both show a missed call](bugs/two-processes-show-one-missed-call.md)
- [Two wrong clocks in a group reverted a login after a loss of all disks](bugs/two-wrong-clocks-lower-version-floor.md)
- [One read error ended a phone's UDP reader](bugs/udp-read-error.md)
- [A WebSocket outlasted a brief attachment by 30 s](bugs/unattached-websocket-outlasts-wake.md)
- [An invite with an unconfirmed age was also lost for a phone that was not killed](bugs/unconfirmed-age-needs-suspension-record.md)
- [An unlisted portal that refused every phone was ready](bugs/unlisted-portal-refused-phones-but-was-ready.md)
- [Contacts that were unreadable for a second lost the call that woke the phone](bugs/unreadable-contacts-lose-call.md)
- [A kill before a takeover's acknowledgment hid every call until the restart](bugs/unsaved-takeover-hides-later-calls.md)
- [A page that had not been touched rang silently](bugs/untouched-page-rings-silently.md)
- [An issuer that could not write its database was not reported](bugs/unwritable-issuer-is-not-reported.md)
- [An update that was submitted to a router that it added went nowhere](bugs/update-at-an-added-router-went-nowhere.md)
- [An update or a bootstrap file locked members out of their home during a cut](bugs/update-during-a-cut-locked-members-out.md)
- [An upgraded member discarded a complete log beside an empty disk](bugs/upgrade-discards-complete-log.md)
- [A spent code worked again after an upgrade from an outdated snapshot](bugs/upgrade-ignored-issuer-checkpoints.md)
- [A membership of a key that 569f4cb had retired survived the upgrade](bugs/upgrade-keeps-retired-memberships.md)
- [A binding's version showed which phones had lost a portal](bugs/version-counts-registrations.md)
- [The bindings' `WaitEvent` never reported `closed` after a wipe](bugs/wait-event-blocks-after-wipe.md)
- [A wake that drew a dead portal showed its region to a lighthouse](bugs/wake-at-lost-portal-shows-region.md)
- [During a cut, a call from abroad marked a sleeping phone at its portals](bugs/wake-in-cut-marks-callee.md)
- [A wake during a rolling restart registered twice, or left an unregistered attachment](bugs/wake-in-rolling-restart-registers-twice.md)
- [A busy callee ignored calls that started within 7 s of its suspension](bugs/wake-with-full-memory-ignores-calls.md)
- [A cancelled download counted as a backup](bugs/web-cancelled-backup-counts.md)
- [The web phone said that someone may be calling although no push had arrived](bugs/web-false-possible-call.md)
- [A tab that froze during a write blocked the other tabs for 60 s](bugs/web-frozen-write-blocks-tabs.md)
- [A lock or a closed page withdrew a callback request](bugs/web-interruption-withdraws-callback.md)
- [A delayed erasure removed the service worker of a new identity](bugs/web-late-erasure-removes-service-worker.md)
- [The lock and the erasure missed a tab whose storage was deleted](bugs/web-lock-misses-separated-tab.md)
- [A call in the web phone stayed silent after the loss of its microphone](bugs/web-microphone-ends.md)
- [Three races in the web phone](bugs/web-phone-races.md)
- [The web phone refused or lost ordinary input](bugs/web-phone-refuses-ordinary-text.md)
- [The web phone named wrong causes, and did not block every caller](bugs/web-phone-untrue-messages.md)
- [Another tab defeated the restore of a deleted web phone](bugs/web-restore-and-other-tabs.md)
- [A closed web phone could lose its pushes without a sign](bugs/web-subscription-is-lost.md)
- [Without UDP, a phone never logged in above a round trip of 1.8 s](bugs/websocket-on-slow-link.md)
- [A write beside a wipe brought the contacts back](bugs/wipe-races-with-write.md)
- [A wipe left the private key of a killed import](bugs/wipe-refuses-interrupted-import.md)
- [A wipe reported a running process as stopped, and could leave a record](bugs/wipe-reported-running-process-as-stopped.md)
- [A wiped phone in a call took up to 3.7 s to close](bugs/wiped-phone-closes-late.md)
- [Open: two members form no quorum after their witness crashes](bugs/witness-crash.md)
- [A lighthouse with a wrong year logged phones out](bugs/wrong-clock-denies-members.md)
- [A lighthouse with a slow clock issued expired TURN credentials](bugs/wrong-clock-expires-turn-credential.md)
- [A spine's wrong clock left phones unreachable after its correction](bugs/wrong-clock-strands-phones.md)
- [A router used its wrong clock until it had a majority, and after it lost one](bugs/wrong-clock-without-a-majority.md)
