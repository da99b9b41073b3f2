# A phone without a portal kept the delay of a refused replacement

Open in part.

- **Found by** a review of the code (a model), and reproduced with scripted portals.
- **Symptom.** A phone loses a portal, and overloaded portals refuse its replacement. If the other portal then fell silent, the phone had none for up to 65 s in the test, although the overload had ended.
- **Cause.** A phone that is reachable waits behind all logins, for up to 90 s. That delay continued after its keepalives had found it unreachable.
- **Fix.** The delay ends then. The longest outage in the test is 31 s, the time until a keepalive exchange has failed.
- **Cost.** One earlier handshake, after which the phone retries like any other without a portal.
- **Failed attempt.** [Heartbeats](sequential-portal-crashes.md) during that delay cut the outage to 1.4 s. But a waiting phone sent 413 packets in 5 minutes instead of 18, for as long as
  portals refuse handshakes for lack of CPU time. That adds load just when a portal's loss or a storm of logins has caused the overload. It was not measured with real routers.
- **Open.** The phone does not watch its remaining portal (`TestSecondPortalIsWatchedAfterARefusedReplacement` is expected to fail). The replacement has no deadline,
  and can have none: a portal without capacity could meet it only by refusing a phone that has no portal at all.
- **Test.** `TestSilentSecondPortalEndsTheWaitAfterARefusedReplacement` fails without the fix.
