# A broken NAT entry cut a router off until its restart

- **Found by** an independent tester of field failures (a model).
- **Symptom.** A firewall dropped the relays' existing UDP flows, and passed new ones. Nothing rang until a relay restarted.
- **Cause.** Each redial opened a new TCP connection, but sent its datagrams from the same UDP port.
- **Fix.** After a link on which no datagram was acknowledged, later links use a new socket. Working links keep the old one, which closes after the last of them.
  A lighthouse's sockets to the issuer and the push gateways had the same fault, and are replaced after 10 s in which no request drew a reply.
- **Cost.** A dialer holds up to one socket per link. While a neighbor's UDP port is blocked, it opens one every 3 s.
- **Tests.** `TestRedialLeavesASourcePortThatCarriesNoDatagrams`, `TestUnansweredRequestsChangeTheirSourcePort`.
