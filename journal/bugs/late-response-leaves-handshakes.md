# A first wake on a thin link kept abandoning handshakes after its call

- **Found by** a developer (a model), as the remainder of [an earlier fix](copies-fill-thin-link.md).
- **Symptom.** At 10 to 16 kbit/s, a third of the first wakes left an unused attachment 10 s after the call. At 10 kbit/s after a fast link, the call rang after 25 s or more.
- **Cause.** A wake forgot its first request at its second switch of portals, just before that request's response arrived. After the commit it also forgot that a response had been late.
  Its handshakes and keepalives then timed out behind the frames of the call, and each replacement was a new attachment.
- **Fix.** The wake keeps its first request for a late response. Until the phone has measured a full packet, each packet that follows a late response postpones those timeouts by up to 1 s.
  A keepalive whose round trip is short ends that, and replaces the late sample. The phone also saves its record when it finds its link thin, so that the wake after a kill knows.
- **Result.** [The design entry](../thin-links.md#late-responses) has the measurements. With a radio that starts in 0.8 or 1.3 s, six portals and 5% loss, the mean time to the ring fell by 0.2 s.
- **Cost.** After a late response, a handshake with a silent portal can wait for 7 s instead of 3.5 s while other packets arrive. A phone on a thin link writes its profile once more in each visit.
  It also [took a fast link with a slow radio for a thin one](slow-radio-delays-replacement.md), until a later fix.
- **Tests.** `TestFirstWakeAtTenKilobitsRingsPromptlyAfterAFastLink`, `TestFirstWakeOnAThinLinkLeavesNoAttachmentWithThreePortals`, `TestWakeWithASlowRadioRegistersOnceAndCorrectsItsRoundTrip`.
