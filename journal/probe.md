# Test calls, and alerts that name a group

## Problem

Routers' metrics show links and leaders, not whether a call rings. `/readyz` gave a link count for every cause, also for
stale keys with all links up. Alerts gave a group's number, which appears in no file that an operator writes, and a removed
group kept `MistGroupDown` firing for a day.

## Decisions

The alternatives were rejected by argument, and not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to test | Real SDK phones, which log in anew for each call. | An echo in the routers: it misses the registry and the certificates, and marks the traffic. |
| Spine group | `Options.SpineGroup` filters the directory that the core sees. It is off by default, because it removes failover. | Many random logins: phones leave a dead group, so every call would connect. |
| Lighthouse group | The authority draws keys until every group has enough. | Requests from the probe: a download of the slot map, and files in both directions. The cost of the choice is a secret file, and a new one after groups are added. |
| Coverage | max(regions, spine groups, lighthouse groups) paths in a new order each round, then a cycle of calls between them: 80 calls on `full`. | Every combination: 8,000 calls. |
| Blame | Substitute the suspected group alone into a path that worked. If none worked, all are `unknown`. | Failure ratios: with one call per group, a dead spine group also condemns a region. |
| Names | A view holds the name of the router's own group, and no other. The probe's file holds the rest. | Names in the directory, which every phone reads. Target labels, which `/readyz` cannot show. |
| Planned removal | The view says `IsRetiring`, and rules consider only current scrape targets. | Draining alone: it lasts at most 10 s, so a scrape usually misses it. |

## Results

On the nine routers of `deploy/topology.toml`, on loopback, a round took 0.43 s. With two groups of each kind,
`TestProbeAndReadinessNameTheFailedGroup` kills one of each kind in turn, and the other five stay `ok`.

`TestViewHoldsOnlyNeighbors` forbade every group name in a view. It now permits exactly the router's own.

Following the guide on loopback failed at its first step, which did not mention `test_network`. Its order for a removal
(stop, then publish) left the neighbors with dead links until the update arrived, so it is now reversed.

A Prometheus server scraped that network and a probe while a spine group retired and was removed: no alert fired in the
80 s that followed. After two of three lighthouses were killed, `MistGroupDown` fired within 80 s with `no_quorum`.

Moving slots lowers a group's binding count, so `MistBindingsLost` at first ignored a group for 25 hours after its slots changed (`bugs/binding-loss-alert-muted.md`).
A real loss in that time raises no such alert.

## What a connected call does not prove

With the issuer, the push gateways and the TURN servers down, or UDP blocked at every portal, the probe passed and `mist status`
found no problem. Each check now runs where it can reach its target without a new firewall rule.

| Target | Checked by | Rejected |
| --- | --- | --- |
| Issuer, push gateway | Each lighthouse, with a ping under the channel key, which also finds an outdated file and a wrong clock. | Scraping them: that proves neither the path nor the key. |
| Portal's UDP port | `mist status` and the probe, with the packet by which phones choose a region. | A portal's own counters, which a quiet portal cannot tell from a firewall. |
| TURN server | `mist status` with a STUN request; the probe with an allocation and a permission for every relay. | The lighthouses, which a TURN server must not learn of. |
| Router's clock | The router, against the times in its neighbors' handshakes. | Only the clock of `mist status`, which is the same clock on the router's host. |
