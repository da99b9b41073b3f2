# Operating regional homes

## Problem

A region with its own spines and lighthouses must keep working for 30 days without the core, and its seizure must gain nothing in the core.
The operator's side assumed one set of lighthouses in six places: the slot map, the service secrets, the issuer's channel, the rounds of
an update, the commit of a revocation list, and the clock votes. The protocol's side is in `regional-homes.md`.

## A home is a second copy of the per-network state

`HomeState` holds the slots, the moves, the TURN and push secrets and the channel generation. The global one is embedded in the authority's
`Network`, so the JSON of state formats 1 to 5 decodes unchanged, and every function that handled "the" slots or "the" gateways now
takes a home. No second code path exists for resharding, key replacement or recovery. A removed home keeps its entry without slots, because
its generations must never return.

## Enrollment always passes through the core

| Option | Result |
| --- | --- |
| Regional lighthouses share the issuer's channel key | One seized region could poll for all code rows, and revoking it would void every unused code. |
| A channel key for each home | A lighthouse checks a code's tag under its channel key, so a code with an offer needs two tags: 42 characters in place of 32. The issuer tries each key on each datagram. |
| An issuer in each region | It would enroll during a cut. But its signing key is then in the jurisdiction that is feared, and single use of a code needs one authority on both sides. |
| **No channel: the phone asks its global group** | A regional view has only the public keys. The lighthouse and the code rows did not change, and a code with an offer has 36 characters. |

The issuer is in the core, so the second option would not have worked during a cut either. The cost of the choice is that one global group sees a regional
identity twice a year. Its home is public, and the group learns no region.

The user's choice is bound into the sealed secret. In the first draft it was a plain field of the request, whose signature ends at the lighthouse, so a seized
lighthouse could have spent a code on a home that the user had declined.

## Thirty days of reserve

A renewal that is due on the first day of a cut fails. A minimum lifetime was the first idea, but a phone renews anywhere in the second half, and an
operator may publish a day before the expiry, so no minimum bounds what is left. A grace period at the regional lighthouses would have let
a member outlast the entry in the revocation list. Instead, certificates inside the region last 30 days longer, and everybody renews as if they
did not. Whatever would be valid for a global member at the start of the cut then survives it. The revocation list counts the longer lifetime.

## Updates on one side of a cut

A router advanced with half of its reference level. A relay's references were all spines, and a regional lighthouse's mostly global ones, so an update
submitted during a cut would have installed and never activated: a seized regional spine could not be replaced. Counting only the home's
routers fails the other way, since a relay would stall for its global members while the home is down. References are now grouped by home, and either
group is a quorum. The core counts only itself.

A router that returns skips the two minutes in which old keys still open, because nobody could use it meanwhile. That is false for a region that has
served its own members. It now skips only if the majority of every home that answers has gone on.

Transfers between the core and regional lighthouses first counted as "within the core", at 32 Mbit/s each. They cross the uplink, and get its rates.

## What `submit` may claim

"Every group has committed" can never be true during a cut, and a failure would tell an operator in the region that nothing was revoked. Routers now announce
the list that all reachable homes have committed, and separately that all have. `submit` succeeds for the first and says what is missing. A home that
is connected and does not commit is still a failure. The second value was a version at first, and its 8 bytes pushed a relay's overhead past the
limit of an existing test (123,162 against 122,880 bytes). It is one flag beside the version of the held list.

## What is shared after all

The revocation list has one key and holds hashes without homes, so a regional lighthouse learns the hashes of all revoked identities, and each home commits
all entries. A list for each home would need a home for every stored entry, and one key can be certified in two homes.
