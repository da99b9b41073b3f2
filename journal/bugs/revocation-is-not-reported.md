# A revocation reached neither an idle phone nor the peer of its call

- **Found by** an independent tester of the SIP gateway (a model), and a developer (a model) who repeated its test.
- **Symptom.** A revoked gateway in a call exited after 50 s, and its peer was still connected 130 s later. An idle revoked gateway still ran after 520 s.
- **Cause.** The lighthouse refuses a revoked member's hang-up, but its tenure continues, so the peer's probes never drew `gone`. It drops that member's refresh without a reply.
- **Wrong guess.** That the tester's 300 s were only shorter than the refresh interval of 385 s.
- **Fix.** A message of a call to a revoked member draws `gone`, as after a restart. `TestPeerOfARevokedMemberGetsGone` shows it.
  Its refresh gets `denied`, which `TestRefreshOfARevokedMemberIsDenied` shows.
- **Cost.** One lookup in the revocation list for each message of a call.

**Second fix.** An idle phone still showed `online` until that refresh. Each new revocation row, and each new entry of a topology, now starts a scan of the bindings, because it holds only
a hash. An awake phone gets `denied` through the queue that repeats the notices of takeovers. The scan hashes 512 rows every 20 ms, so 160,000 bindings take 6 s.
Beyond 2,048 phones in 90 s a notice is sent only once. A member that is catching up does not scan, so the refresh remains for a phone that all notices have missed.
`TestIdlePhoneOfARevokedMemberGetsNotices` failed before.
