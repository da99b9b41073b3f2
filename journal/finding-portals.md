# Finding portals, and falling back to WebSocket

## Problem

A phone knows up to 40 regions and nothing about where it is. It must pick a near one, over IPv4, IPv6 or WebSocket,
at start-up and after every network change, and a roaming phone misses calls for as long as that takes. Asking a
geolocation service is out of the question, and so is asking a router: none above a portal may see the address.

## Choosing the region

| option | packets at each network change, 40 regions | who learns the address | added to a roam |
| --- | --- | --- | --- |
| probe all 1,000 portals, rank them | 1,000 per address family | every portal in 40 countries | a collection window |
| probe 2 per region, first reply wins | 80 per family | 2 portals in each of 40 countries | one round trip |
| the same, previous region 50 ms earlier | 2 per family if it answers in 50 ms, else 80 | 2 portals of one region, usually | one round trip |
| that, and attach to the previous region without waiting (chosen) | the same | the same | nothing if the region stays |

These are counts from the design; only the last option was built. The deciding point was not the packet count. A wide
probe tells a portal in every country, hostile ones included, that this address runs a phone, so it should be rare.
The head start makes it rare and gives hysteresis for free: a region is left only for one that is 50 ms nearer. I
first meant to use 100 ms, but that would keep a phone on a site 80 ms away when one is next door.

The remaining weakness: on an access link slower than 50 ms, every change probes widely. A head start scaled to the last
measured round trip would fix that; `Options.Region` is the remedy for now. Probe replies are unauthenticated, so an
on-path attacker can choose the region. They could already do so by dropping packets.

Not waiting is also required for privacy. Between opening the new socket and the end of the search, the core would send
on its old attachments from the new address, and the old portal would link the two. So the sockets and the attachments
change in one step, and the search corrects the region afterwards if necessary.

## Choosing the transport

The transport is chosen per network, not per portal or per packet. Racing each handshake over UDP and WebSocket does
not work, because a portal answers each handshake ID once: if its UDP reply is lost, the copy over WebSocket is ignored.
Probes have no such state, so they race, and the handshakes follow the winner.

WebSocket probes start after 0.7 s. RFC 8305 uses 250 ms between address families, but a WebSocket probe is a TLS
handshake with up to 80 portals, and 0.7 s covers one lost round of UDP and a satellite round trip.

A probe can pass where a handshake cannot, as with a firewall that classifies a flow after its first datagram. So
consecutive routes that answer probes but give no attachment escalate: search again, then without UDP, then without the
region. I did not escalate on the first failure: after ten seconds in a tunnel, the phone would have stayed on WebSocket
or in a distant region until its next network change. Failures count only after 2.5 s on a route, because the core
reports "unreachable" after its first handshake timeout of 0.4 s, which one lost packet causes.

The phone does not verify the portal's TLS certificate. Noise authenticates the portal inside, against the signed
directory, so requiring a public certificate would only make every volunteer obtain a domain name.

## Measurements

`go test ./client -run '^$' -bench SDK`, topology `small`, loopback, on a shared and busy 32-vCPU machine.

| operation | p50 |
| --- | --- |
| first login, with the directory download | 14 ms |
| first login, UDP silently dropped | 1,436, 1,449, 1,439 ms, then **733, 737, 735 ms** (alternating runs of 5) |
| network change | 10 to 46 ms |
| dial to connected, 300 B / 8 KiB each way, UDP | 6.9 / 11.0 ms |
| the same over WebSocket | 8.3 / 9.9 ms |

The worst figure was my own mistake. A first login searches twice, among the bootstrap file's regions and then among
the directory's, and the second search waited for UDP again. eb36ae0 carries the transport over. Network changes in
quick succession reach 100 ms, which matches the registry's interval for collecting roams into one commit.

A restart within 5 s of the previous login took 5.4 s, and 26 ms otherwise. That is the fence, and must stay.

In a network namespace with a real `nft` rule that drops UDP, an idle phone noticed after 18 s (its next keepalive and
the retransmissions) and was online over WebSocket 0.7 s later. After a change of the route's source address it had
registered again within the 2 s polling period.

## Found in review, not by a test (44335fc)

- With no network at all, the search repeated without pause: 200 datagrams and 40 TCP connections a second with 40
  regions, indefinitely. Rounds now double, and searches back off to 30 s.
- A WebSocket was closed when the phone stopped *writing*. On a silently dead path the phone keeps writing, so new
  handshakes would have gone into the dead connection until TCP gave up. It now closes after 35 s without *reading*,
  which covers unused connections too and is less code.
