# The TURN server's firewall rules dated each phone's last packet at a portal

- **Found by.** An independent tester of the operator's tools (a model).
- **Symptom.** The sample topology puts the TURN servers on the portals' hosts. 11.5 s after a call, `/proc/net/nf_conntrack` there had the callee among 1 to 5
  of 40 addresses whose last packet was as old as the hang-up, in 18 of 64 dumps.
- **Cause.** `ct state` and `ct count` in `deploy/turnserver.nft` make the kernel track every flow of the host. An entry's timeout counts down from its last packet.
- **Fix.** Two chains at the raw priority exempt the ports 443, 7400 and 7401 in both directions, unless coturn listens there.
- **Rejected.** Exempting everything but TURN would break a stateful firewall of the host, which accepts the replies to its outgoing connections by their entries.
- **Cost.** A portal on another port needs an edit of `portal_ports`. The host's firewall must accept these ports without `ct state`.
- **Upgrade.** A second tester found that a reload hides the FIN from existing entries, which then stay for five days. nftables cannot delete them, so the changelog has a step that does.
- **Limit.** A phone's flow to the TURN server is still tracked. The threat model's media path covers it.
- **Test.** `TestFirewallRulesLimitWhatMembersCanDoWithCoturn` in `test/media` counts the entries around packets on each port.
