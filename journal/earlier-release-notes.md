# The full lists of changes in 42c8ca2a and 569f4cb

The changelog listed every fix of these two releases, in about 3,000 words. Many name mechanisms that [call records](call-records.md) have since replaced, and they hid the upgrade steps.
The changelog now summarizes them. These are the lists as they were published.

## 42c8ca2a

- **Lighthouses** refuse an incomplete checkpoint, and a disk from before a loss of all disks. A login after such a loss stands also with two wrong clocks in the group, or after a move or a
  forced recovery, and a device that has reported `superseded` no longer restores itself. Snapshots end on slow links, moves continue across a cut link, and
  a leader that alone lacks CPU time hands over. Neither spine groups, versions nor memory show which identities were at a stopped portal.
- **Lighthouses.** An election no longer restarts the 10 s that logins wait after a move of slots. One with an empty disk refuses a revocation list that the others have refused.
  One that has missed a list during its own outage serves only after its download. A topology counts the revocations that `recover` or `--merge` has added, so submit the list first.
- **Spines** keep opaque tombstones of displaced devices in memory, so that those stay offline after a group loses all disks. During the upgrade, earlier
  routers count them as `malformed_frame`. A portal, relay or spine that reboots within 10 s can be unused for the rest of that time.
  A relay or spine that reaches an adjacent level only through a sibling still gets frames.
- **Portals** keep no socket, attachment or quota slot that marks a silent or retransmitting callee. Their limits per attachment have noise of up to 126 frames.
  A phone repeats the end of a call to a silent peer for seconds, not minutes. The peer asks after its outage, for which a phone in a call sends a heartbeat
  every 3 s. A nil result of `HangUp` is no confirmation, and `Close` can take 3 s if an end is unconfirmed.
  `IsTraceable` is set behind an undeclared proxy. `mist audit` checks silent parties, TCP sockets and spine groups, and takes about 22 s longer.
- **Sleeping phones** no longer ring for an attempt that has ended. A late wake first asks the caller, which adds a round trip. Their calls survive kills, roams,
  `Close`, `Suspend`, rolling restarts and moves: read `MissedCalls` until `Close` closes it. A phone that is killed after its wake has registered gets a second push.
  One that has not woken after 100 s gets a final push, also after a rolling restart. A `Login` after a kill, or an interrupted first one, shows the missed calls.
  A suspended phone's calls also survive outages and reboots of routers, after which `Suspend` can take 12 s longer. A call that crosses `Suspend` rings and connects.
  The profile keeps no exact call time, and a running phone erases its call IDs also while suspended. `Suspend` first finishes a
  directory download and a renewal. One member cannot evict the held invites of an occasional caller.
  A caller gets `busy` if overloaded routers refuse its response to a late wake. A phone of 569f4cb shows no answered call as missed after a logout.
  An invite that reaches its lighthouse just before its deadline is no longer lost. A lighthouse that has missed a verdict asks for it before another push.
  A draining lighthouse first copies its held invites to a member that has just restarted. Only an invite's first fragment starts a push.
  A lighthouse that was paused asks the others before it repeats a push. `Suspend` waits during a `VerdictDefer`.
  A new device that is killed just after its `Login`, or after the commit of it, shows most calls of the next seconds as missed.
  `mist check` has the rules `late-ring`, `lost-call` and `refused-roll-call`.
- **`Login`** wins against an old device that restarts or wakes, and that device learns of it despite lost packets and a rolling restart. A failed `Login` withdraws its request, and
  cannot leave both devices offline. A failed `Resume` keeps a pending logout. `Logout` and `Close` tell the peers of their calls, also during a roam.
  A slow disk no longer uses up the 3 s of `Close`, and a failed write of the phone's state is repeated. `SetPushSubscription` succeeds among overlapping calls of `Suspend`.
  `Resume` does not restore a subscription that another device has ended. A callee whose answer was lost for over 15 minutes learns of the end from a caller that still runs.
- **Phones** check their NAT every minute, which raises an idle hour from 40 to 49 KB. They notice a new address behind a proxy and a new NAT64 prefix, reach a
  WebSocket over a slow link, survive UDP read errors, and renew by the lighthouse's clock. They stop ringing within 14 s after the caller has restarted.
  In a burst of calls, a phone rings only for those to which it can respond, and never for one that it has refused. One that it has delayed rings later or is shown as missed,
  and the queue of `MissedCalls` grows with `MaxCalls`. `ScreenCall` runs again before a missed call is shown. A phone rings after a restart or wake with 512 remembered calls.
  An online phone retries a denial for expiry that its clocks contradict.
- A call rings once unreadable contacts can be read again, through the new `VerdictDefer`. A failed `Answer` or `Update` suppresses no later candidate. No probe
  links two addresses of a phone. Reload `deploy/turnserver.nft`, which now also counts the flows that coturn reopens, and exempts a portal's ports
  from connection tracking. On a portal's host, then run `conntrack -F` (Debian's package `conntrack`) or reboot, because existing entries would keep phones' addresses for five days.
- **Connected calls** survive an outage during a rotation of the lighthouse keys, also without a caller ID, and end if the absent party has restarted. A phone keeps its calls when the region that it has chosen retires.
  `Suspend` waits until a hang-up or rejection has reached the peer's lighthouse, for up to 60 s or half of its timeout.
  A long invite rings after a wake on a slow link, `SetPushSubscription` works during `Suspend`, and `Close` sends a deferred logout.
  `GetICEServers` takes a round trip, by which it notices a new TURN secret at once.
- **The address filter** fails closed. It rewrites SDP in any 8-bit character set and parts of descriptions, selects within batches of candidates, and refuses
  what it cannot rewrite. A failed ICE restart admits no second candidate.
- **Profiles.** An export holds the cached directory, so its import finds portals that have moved. `wipe` leaves no key or record after a killed import, during a write or behind a symbolic link. A new identity no longer adopts a wiped one's
  state. A new passphrase replaces the record key, and `encrypt` no longer damages a record that is being written. A `Secret` stays out of JSON logs, and no
  call rings while the contacts cannot be read. After a wipe, the bindings' `Contacts` are empty, and `EncodeJSON` fails.
- **The SDK** queues an incoming call before its caller gets the ringback, and sends no `busy` before a deferred ring is confirmed. The bindings' `Close` keeps
  unread events. `mist phone` answers pending commands at `quit`, and hangs up on a signal although its output is blocked, or on Control-C although a command waits.
  It refuses a line that the terminal has truncated. A signal ends a command's read of standard input.
  A later `Resume` or `Login` abandons a waiting `Suspend`, and overlapping calls of `Suspend` leave the phone asleep. The peer of a revoked member gets `gone`.
  The candidates of a new TURN server reach a phone with an older directory. Such a phone shows a new signer's call as missed once it has the new one.
  The SIP gateway overlaps its attempts at a TURN server's URLs, and extends their timeouts by the new `GetRoundTrip`.
  It finds a working TURN server on a slow link. A phone's timeouts allow for the handshake of a SOCKS proxy, and its error says how `HTTPS_PROXY` has failed.
- **Routers** avoid an isolated site, reach both parts of a split region, count detours in their health, and leave a broken NAT entry. An isolated portal or
  spine is not ready. A link regains its rate on a longer or lossy route. A starved portal still carries the frames of calls. No service waits for its log.
  Phones learn of a lost portal from their other one. A hang-up is repeated while the peer's lighthouses reach no spine.
  A phone whose group has lost all disks registers again at its first call (`unknown_sender`).
- **Withdrawals last.** After `[push]` or all TURN servers were removed, adding them again needs the next generation. A revocation outlasts a membership
  from a clock that was ahead, for which `issue-member` writes to the authority's directory up to once a day. `issuer cancel` waits up to 32 s for
  half of the lighthouses, so that no disk snapshot undoes it.
- **Clocks.** Routers whose clocks stop together ring no superseded device or ended attempt, if one nearby keeps running, and a router that was paused is not ready for 10 s. A router with a wrong wall
  clock serves phones by its neighbors' time, and with a large error accepts no registration until it has that (`wrong_clock`).
  Such a leader hands over. A wrong clock at the authority no longer ends handles or
  revocations, and the corrected `publish` repeats its bundles and notices.
- **The authority.** `recover` keeps the current issuer, push and authority keys, refuses every revoked router key, and names changed servers. A repeated
  `publish` writes the files of one that failed. `sign` replaces exposed group keys. `rotate retire` also ends the old memberships of running phones.
  Routers refuse a withdrawn key however old the withdrawal is. A router that joins during a rotation is not ready until that ends, and
  a lighthouse that lacks revocations not until it has their list: submit over 1,000 new ones before their topology. `recover` refuses an outdated list.
- **The issuer** stops on a restored disk snapshot, and redeems no code in the first 8 s after a lighthouse's first ping. A damaged `issuer.db` gives an error with the remedy. A checksum reveals a changed entry at the start and to each command.
  A redemption needs half of all lighthouses, and the first after a start more than half, not counting those added meanwhile. Monitoring reports an issuer that waits for them (`no_quorum`) or cannot write (`storage_error`).
  Every redemption takes at least 8 s, so give `Enroll` a longer timeout or repeat it.
  `invite` with a clock that is ahead deletes no valid code.
- **The SIP gateway** keeps a connected call through a delayed refresh, a stalled softphone and socket errors, and rings once for a softphone that registers again.
  It ends a ring on both sides when it or the softphone restarts. It keeps a copy of its state, retries a TURN 437, reaches TURN through a proxy or NAT64, and
  accepts quoted strings in Contact. On SIGHUP it hangs up, as a phone does.
  Its calls survive a stalled disk and a dropped TURN connection, and it uses INFO or a re-INVITE to notice the restart of an unregistered softphone. The caller of a ringing softphone
  that exits gets `gone`, through the SDK's new `ReportGone`. A call that is rejected before it rings has no ringback, and a crossed call rings at once.
- **Pushes** survive another push service's outage, and a lighthouse's restart or partition. A phone that registers after a loss of data restores its subscription,
  or sets `IsSubscriptionGone`. A deferred ring or a `Suspend` just after a call causes no needless push.
  A 429 or 5xx no longer delays later ones, and a move causes no second one. `MistBindingsLost` works after a move, and during one if a group loses over half of its bindings. `MistCallsFail` fires in 3 minutes.
- **`mist status` and `mist probe`** open a WebSocket at each `websocket_url` (alert `MistPortalWebSocketFails`).
- A running phone's next call uses a newly installed membership. A repeated key in `contacts.json` is an error. After a wipe, the bindings' `WaitEvent` ends with `closed`.

## 569f4cb

- **Links** keep their rate when a route gets longer, reorders or loses packets, or is shared with downloads. They need an MTU of only
  1,280 bytes, and send no IP fragments. A partition no longer hides a router's stopped clock, and a portal's
  stopped clock no longer extends an invite's deadline.
- **Protocol version 3** has optional fields and an upgrade notice, which a phone reports as `ErrUpgradeRequired`.
  Descriptions are compressed, so a browser's offer fits one packet, and a call takes less router CPU.
- **Routing** survives a path that is cut, lossy or much longer, in either direction and at every level: a frame takes a
  detour through another member of the group. `mist status` names such paths.
- **Phones** all register again after any region's key rotation, so that the lighthouses cannot tell who is there. They also
  spread their registrations after a portal stops. A phone that loses both portals leaves them 6 s sooner, but notices one dead portal
  within 50 s instead of 25.
- **Portals** no longer show which phone a call has woken, over UDP or WebSocket, and a call no longer changes a WebSocket's TCP window. `mist audit` checks wakes
  and compressed descriptions, and takes about 20 s longer. An application that sets `DialContext` should apply `client.ConfigureTCPSocket`.
- **Metrics** of portals, relays and spines hide single calls. `/status` is exact only on the router's host, by IP address or `localhost`.
- **Sleeping phones** ring as soon as they wake, get one push for each attempt, and are also woken after they were killed.
  An attempt that ended meanwhile is shown as missed. Endpoints may have 1,000 bytes. `SetPushSubscription` and `Status.IsSubscriptionGone` are new,
  `Logout` and `Suspend` work while suspended, and a wake continues when the context of `Resume` ends. A wake's `Resume` returns
  at the commit, before the acknowledgment. A restarted phone no longer shows a call that rang as missed: `state.json` holds call IDs for two minutes.
- **After a group has lost its data,** a restored binding no longer undoes a `Login`, and no attempt rings twice. A `Login` now raises the registration version to about 1.8e15, and
  shows no attempt as missed that may have rung at the displaced device.
- **A move of slots** involves only the old and the new lighthouse group. No other group can delay it, or learns its identities.
- **Logins** keep their rate on a slow disk, which no longer causes elections. A storm of them gets more of a shared bottleneck and of a thin uplink, and
  delays fewer roams and wakes. A login that one portal has admitted no longer waits in the other's queue, and
  refused logins are served nearly in order. The refusal reason `commit_overload` is gone. While logins wait, portals on
  full CPUs refuse calls in their favor. A portal that falls behind drops old datagrams (`udp_stale`), and so recovers.
- **Calls** ring right after the callee's login, and sooner on thin and lossy links. A caller learns within 10 s that a ringing callee has
  restarted or was displaced. A hang-up reaches an absent peer however many attempts follow it.
- **The SDK** queues `MaxCalls` plus 16 unread calls, and has `RejectMedia` and a guide to Android and iOS.
  `mist phone wipe` stops a running phone.
- **Monitoring** names a failed issuer, push gateway or TURN server, blocked UDP at a portal, and a wrong clock.
- **The issuer** stops on a restored or lost database, until `mist issuer recover`.
- **The authority** replaces the keys that a revoked lighthouse shared with the issuer and the push gateways. `recover` takes the
  revocation list, and a new `bootstrap.pem` works before its update is active. `mist router submit` works at any admin address.
  `mist lighthouse recover` counts only bindings.
- **Media.** A description has one relay candidate for each component. The SIP gateway refuses a WebRTC peer with `unsupported_media`,
  and reports a TURN server that refuses a peer. `deploy/turnserver.nft` limits what members can do with coturn.
- **The push gateway** replaces dead connections, obeys `Retry-After`, reuses VAPID tokens, and asks ntfy not to store messages.
- **`mist sim`** has sleeping phones, WebRTC descriptions, phones on WebSocket, degraded uplinks
  and cuts to one site. `mist check` has the rule `rung-and-missed`, and excuses a late hang-up only by a data loss that overlaps it.
