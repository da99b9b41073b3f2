# A router kept the corrected clock error of neighbors that ran an earlier release

- **Found by** an independent tester of the fixes (a model).
- **Symptom.** Most neighbors of an upgraded spine ran 569f4cb, and were 3 days ahead when its links started. After their correction, 7 of 16 calls failed.
  The [fix for wrong clocks](wrong-clock-strands-phones.md) caused this.
- **Cause.** The spine used the time of each handshake for as long as no announcement replaced it, and that release sends none. A stopped neighbor's time stayed too.
- **Fix.** Only announcements of the last 52.5 s count. Handshakes serve only monitoring, as before.
- **Cost.** Neighbors of the earlier release do not correct a router's clock.
- **Test.** `TestOnlyRecentAnnouncementsBoundTheClock` in `internal/router/linksetup`.
