# Copies of an invite filled a thin link

- **Found by** independent testers of calls on slow links (models).
- **Symptom.** At 10 to 16 kbit/s, a call to an awake phone rang after about 23 s. At 16 to 20 kbit/s, the first call to a sleeping phone rang after 12 to 22 s, and its wake abandoned handshakes at every portal.
- **Cause.** The caller's retransmissions, the callee's claims for each of them and copies in advance queued ahead of the grant, or of the responses to the wake's handshakes.
- **Fix.** Portals limit the retransmissions to a phone that has not responded, the phone adds less to the queue, and a wake uses a late response. [Thin links](../thin-links.md) has the rules, the measurements and what remains.
- **Cost.** A portal keeps two times for up to 2 s after an unanswered invite.
- **Tests.** `TestAwakeCalleeOnAThinLinkRingsPromptly`, `TestFirstWakeOnAThinLinkRingsPromptly`, `TestFirstWakeOnAThinLinkRingsPromptlyWithThreePortals`, `TestCallRingsSoonAfterAShortGapOfTheDownlink`.
