# Limit: hang-ups took over 60 s while routers were starved

- **Found by** the [run at full size](../country-at-full-size.md), with 253 `lost-hangup` violations among 383,000 hang-ups. The slowest took 95 s.
- **Evidence.** The checker printed the ten that ended first. All were hung up in the 16 s after the loss of a site, and all arrived between 71 and 80 s after that loss. A hang-up of the first second could have been late from 61 s on, and none was.
  So they waited for a common recovery, and not for timers of their own. In that phase one region had a window in which no call rang. The history shows no frames, so the router that failed is unknown.
- **Reproduction.** The explorer's starvation scenarios last up to 45 s, and 400 of them had no late hang-up. With 80 to 100 s of starvation, and without the exemption for unreachable phones, 1 of 200 had one, of 62 s.
- **Cause there.** The sender stopped repeating its end after 8 s, as it does [during the outage of a group](../group-outage-notice.md). The peer then probed every 4 to 10 s, and the first exchange that the starved routers completed ended the call.
- **Why it stays.** A hang-up is late only if the path fails both in its first seconds and from the peer's probe until the limit. Repeating it in between marks the sender at its portal, which a peer can exploit. Twice as many probes during an outage
  would only require a third failure, and would add load just when routers lack CPU time.
- **Test.** `TestHangupArrivesInTimeIfTheRegularProbeIsLostToo`, which is expected to fail.
