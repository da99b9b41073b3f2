# One source held more than 1,200 TURN allocations

- **Found by.** An independent tester of the gateway (a model).
- **Symptom.** One address allocated once a second. Each allocation was silent for 200 s, got one packet from a peer, and then refreshed. After 21 minutes
  coturn held 1,320 of them.
- **Cause.** `deploy/turnserver.nft` counted only flows that were new at the input. After a conntrack entry had expired, coturn's packet to the client
  created another, and the refresh passed as its reply.
- **Fix.** A new flow from a listening port counts toward the same limits, by its destination.
- **Rejected.** Dropping all such flows would cut off the incoming media of an honest client whose flow has been idle for 30 s.
- **Cost.** None for a source within its limits.
- **Test.** `TestFirewallRulesLimitWhatMembersCanDoWithCoturn` in `test/media`, with conntrack timeouts of 2 s. Without the fix a source gets 160 flows where 104 are permitted.
