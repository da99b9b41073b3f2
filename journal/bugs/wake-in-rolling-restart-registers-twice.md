# A wake during a rolling restart registered twice, or left an unregistered attachment

- **Found by:** a new scenario that wakes phones while the portals restart by the runbook, written after [two related fixes](rolling-restart-causes-registrations.md).
- **Symptom:** up to a quarter of the phones with a wrong clock or a slow link registered twice. On any link, a wake at a portal that had just started left an unregistered attachment, which marks a callee in a dump.
- **Cause:** an ordinary handshake could not get the reserved token when its portal returned. A drain made the phone abandon a handshake in flight, or a portal whose request had not committed. On a slow link, overlapping keepalive exchanges
  counted as a timeout, so the phone took a working portal for silent. A starting portal has no relay yet, and missed the reply that marks the attachment.
- **Fix:** a retry states the reserved token's secret. A drain waits for a handshake in flight, and up to 3.3 s for a commit. A keepalive that has not timed out does not count. A phone whose proved attachment has seen no frame with the flag
  *registered* requests a [redirect](../redirects.md) with the serial number zero, which the relays pass on without storing it.
- **Cost:** one small frame to a spine and its reply, for an attachment that has missed the registration's reply. A relay of an earlier version stores that redirect.
- **Test:** `TestWakesDuringARollingRestartRegisterOnce`.
