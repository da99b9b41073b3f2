# Choosing a home, and showing a cut

## Problem

[Regional homes](regional-homes.md) worked in the cores, but no user could choose one or see a cut. An address had also gained a second part, so one key could now have several addresses.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where is the offer read? | In the link, which a page can read before its module has loaded; or in the code, by the SDK. | The SDK. A pasted code has no link, and the name comes from the bootstrap file, which the link's sender cannot change. A web user therefore sees the choice only after the download. |
| What does a script get without `--home`? | An error, or the global home. | The global home and a note, because scripts that redeem codes must keep working. |
| Is the same key with another home the same person? | Always; never; or whichever is safer. | A block compares keys, since otherwise a second membership would evade it. A contact compares addresses, since otherwise a call back from the history would go to a home that the user never chose. |
| How does a call name a cut? | A new reason, or a flag beside `unavailable`. | A flag. Programs already handle `unavailable`, and the core's reason is the same. |
| Does the status list other homes that are cut off? | A set of homes, or only the phone's own two cases. | Its own. Portals announce no change of another region's home, so the set would be stale. |

## What failed

- The web phone's choice was first a dialog with a history entry. Closing it returned to the entry with the invitation, which stayed in the browser's history, and the page said that the
  invitation was not used. The test passed; a screenshot showed it.
- The web phone asks a TURN server before it dials. For a phone whose own home is cut off, that server is beyond the cut too, so it would wait through three allocations and then blame the wrong cause. It now ends such a call at once.
- A member whose nearest portals were a neighbor's stayed there during a cut, because they still reached the core and so kept answering probes. Preferring the home in every search would show it to portals and cost
  members abroad a long path. The phone now searches for its home only during a cut, and probes all regions while it does.

## Figures

On a local cluster, in one run each: the status inside the region changed 13 s after the cut, six kinds of call across it failed after 2.0 s, and a call crossed again 5.9 s after the repair.
