# A lighthouse's window of recent callers dated its first call

- **Found by** an independent tester (a model), as a lead. A unit test reproduced it; no dump was taken.
- **Symptom.** For up to 130 s, a lighthouse's memory gave the exact time of the first call in that window. With one caller in it, that dated an identity's call, which the threat model rules out.
- **Cause.** `recentCallers.erasureTime` was that call's time plus `callerWindow`.
- **Fix.** Windows end at multiples of `callerWindow` on the router's clock.
- **Cost.** None. Held invites still come from at most two windows of each member. A dump shortly after a window's start still bounds its calls' times by that start.
- **Test.** `TestRecentCallersDoNotDateTheirFirstCall` in `internal/core/lighthouse`.
