# The SDK's search loaded the portals of a region that was cut off, and left them at the repair

- **Found by** reading the SDK for the causes of the storm after a cut. The simulated phones do not run this search.
- **Symptom.** A global member's phone opened up to eight TLS connections to its region's portals in each search, for as long as the cut lasted. At the repair it often moved to a foreign region.
- **Cause.** A refusal over UDP did not stop the probes over WebSocket, and each round took two more portals. The first reply won, and foreign portals answer as soon as the border opens, seconds before the region's links return.
- **Fix.** A region that refuses over UDP gets no WebSocket, and one that refuses over WebSocket gets no further one in that search. After a search that found only refusals, a foreign reply waits up to 8.2 s for the refusing region.
- **Cost.** A phone leaves a region 8.2 s later if its border opens while its routers stay isolated.
- **Tests.** `TestSearchOpensNoWebSocketToARegionThatRefusesOverUDP`, `TestSearchKeepsARegionWhoseLinksReturnAfterItsBorder`, `TestSearchLeavesARegionThatStaysIsolated`.
