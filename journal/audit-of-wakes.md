# An audit that sees wakes on real links

## Problem

The audit was clean at 8bd45e4d, while a tester found [four ways](attachment-proofs.md) to pick a callee's address out of a portal's dump. Its phones had perfect links and no due renewal.
It also searched for what a phone's present attachments hold, and never counted the abandoned ones.

## Options

| Option | Result |
| --- | --- |
| Parse the portal's table, and compare named fields | Rejected. A new field, or a second table, would be outside the comparison. |
| Give the phones of the check of arrivals such links | Rejected. It wakes one phone at a time, which takes up to 20 s each. |
| A randomized comparison of every byte near a phone's address, keys, tokens and IDs, and of their numbers | Chosen. |
| Only phones of the SDK | Rejected. They cannot have a wrong clock. They serve for renewals, which the core does not start. |

Chance assigns the roles, so the probability of each division is hypergeometric whatever the memory holds. A threshold of 10⁻¹³ over at most 34 million comparisons gives under one false finding in 100,000 audits.

## Result

With the portals and phones of 8bd45e4d the check has 22 findings. In five of the six groups, the number of copies of the address separates all 32 callees from all 32 controls, both awake and asleep again.
A round trip of 3.5 s without a loss shows nothing there. The check does not show [the repair policy of an idle radio](bugs/idle-radio-marks-repair-policy.md), which took over 3 minutes to settle.
It takes about 110 s.

## Two false findings of older checks

- The check of homes placed its 72 calls at once. A stalled lighthouse committed those of each path in one Raft entry, whose shared bytes then divided the callees by their peers' homes. With lighthouses that ran for 15 of every 120 ms,
  16 runs had four such findings at a threshold of 10⁻⁶. With calls in a random order and 30 ms apart, 16 runs had none. The order of a log can therefore show a longer path, to someone who knows that two calls started together.
- The check of call records once reported their contents, without details in the test's output. In 48 further runs, the only field that matched even two records was a Unix time in a neighboring heap object. In the one dump of such a match,
  it was 6 s later than the calls, and probably that of a periodic status message. A Unix time in memory must now be in all records of one state, as a time in nanoseconds must. That this caused the one failure is an inference.
