# A thin link that delivers in batches seemed fast

- **Found by** an independent tester of wakes (a model), as a regression of [an earlier fix](slow-radio-delays-replacement.md).
- **Symptom.** On real processes at 10 kbit/s with batches every 0.4 s, 3 of 5 first wakes rang after 16 to 21 s instead of 2 s.
  In virtual time at 10 to 16 kbit/s, 18 of 30 such wakes had an extra attachment 10 s after the call.
- **Cause.** One packet of 256 bytes that arrived together with another ended the presumption of a thin link.
- **Fix.** That now takes 600 bytes in consecutive packets, which a link of 12 kbit/s needs 0.4 s for. None of those 30 wakes then has an extra attachment.
  On real processes at 10 to 16 kbit/s, 12 of 99 first wakes took over 5 s to ring, and 19 of 99 had. Without any such rule, 6 of 75 did.
- **Cost.** Of the earlier fix's 900 wakes with a slow radio and a failed portal, 16 have not settled after 10 s, instead of 15.
- **What else was tried.** With 850 bytes those were 24, with 1,050 bytes 27, and without the rule 32.
- **Left open.** The threshold was chosen by those measurements. A thin link with larger batches can still seem fast. The remaining late rings are not traced, and did not occur in virtual time.
- **Tests.** `TestFirstWakeOnAThinLinkWithBatchesLeavesNoAttachment`.
