# Three suspected bugs of the SIP gateway

Independent testers of the SIP gateway (models) reported them. Each was run with baresip 1.0.0 and separate processes. None led to a change of the code.

- **One softphone's 486 reaches the caller after 39.5 s if another one rings and then stalls.** This repeats, and is required. A ring survives
  [a stall of less than 32 s](bugs/caller-not-told-of-softphone-exit.md), and a 486 speaks for one softphone only, so a forking element waits for the other
  branches (RFC 3261, 16.7 and 21.4.24). A softphone that resumed after 25 s answered the same call, with audio. If it was killed instead, the 486 took 4 s.
  `TestStallDoesNotEndACall` requires the wait.
- **baresip with `medianat=ice` has no audio.** It sends no RTP to a party without ICE, although RFC 5245, 5.1 and 6 require plain offer/answer then. It does the same without
  a gateway: a second baresip without ICE received 0 of 750 packets, as caller and as callee. Two with ICE have audio in a direct call, and none through gateways,
  which remove the candidates because they hold addresses. The manual now says to turn ICE off. ICE lite towards the softphone might avoid that, and was not tried.
- **baresip stays on hold after its resume is refused.** After a 503 from a scripted peer, without a gateway, it neither repeats the re-INVITE nor sends one at the next
  `/resume`, although the hold is still in effect (RFC 3261, 14.1). After a 491 it did repeat it. Three crossed holds and three crossed resumes through two gateways,
  with six 491 responses, all ended with audio in both directions.
