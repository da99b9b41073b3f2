# Detours around a failed path

With every router up, one region lost its path to one of three sites. P1 and P5 failed (295 and 219 violations), 92% of the calls
rang, and logins waited until the run ended. The site's spines stayed ready, because they still reached the other regions. Its
lighthouses kept choosing them, and they dropped the frames. The reply to a repeated registration took the same spine each time.

## Options

| option | verdict |
| --- | --- |
| A spine that misses any region is not ready. | One dead region would make all spines unready. Not built. |
| The spine tells the lighthouse which frames it cannot deliver. | That names the identities of one region. Not built. |
| Retransmissions choose a random spine, replies included. | Built, and needed for faults that no link shows. Alone, a third of the first transmissions are still lost, and the explorer's mutant without detours fails at the first path scenario. |
| The spine passes the frame to a sibling. | Built (da8bc98). |

I first meant to pass on the frame that a spine had received. Passing on the frame that it would have sent is simpler: members share
their keys, so the sibling only forwards bytes, and the link layer can do that for relays, spines and lighthouses alike. Deadlines,
the checks for stopped clocks, and the redirection of frames in flight then apply unchanged.

A random sibling would do for one lost site, but not for two, nor for a path that is only worse. So siblings exchange a table of
costs. It is sent when an entry changes by 50 ms, so a steady network sends none.

## What each change gained

`site-cut.toml` on emulated wide-area links of 50 Mbit/s, in the largest region's worst window:

| commit | 20% loss to one site | the cut | reboots during the cut | violations |
| --- | --- | --- | --- | --- |
| detours and flagged replies (da8bc98) | 77.5% | 100% | 99.86% | 0 |
| the cost of loss, with the new congestion control (ecc8d8b) | 99.93% | 100% | 100% | 0 |

With the cut in one direction (`site-cut-wan.toml` with `direction`, at 62b486a), the cut and the reboots gave 100% in every window
either way, with logins within 10.1 s. Each figure is from one run.

## Wrong guesses

- A frame was redirected only once, to bound duplicates. On a quiet network it then went to the region's second relay, whose link
  had failed unnoticed too. A copy now stays eligible until it takes a detour.
- The listener of an idle link capped its estimate of the round trip at 300 ms. It took a route of 1 s for a good one, 18 s after
  the change. The explorer's seed 48 found that.
- Loss costs nothing below 8%. The estimate averages 32 packets, so two losses read as 6%, and paths that all lose 5% would
  otherwise be ranked by noise. This is an argument; I did not run a lower threshold.

## What remains

A path that needs two detours is not found. Replication uses direct links only. A cut in one direction closes the link, because acknowledgments need the other.
