# What replaced mechanisms left behind

**Problem.** Protocol 4 replaced held invites, age queries, the issuer's checkpoints and the interoperation with older routers. The linter reports only unexported names that nothing uses,
so exported code that only tests still call stays unnoticed.

**Searches,** at f8a7db84:

| Search | Result |
| --- | --- |
| `deadcode ./...`, with and without `-test` | Outside the public bindings and the test support, 14 functions that only tests or the js/wasm build call. They stay. |
| Constants, fields and exported methods that no non-test code reads, by `go/types` | `Replica.LookupForInvite`, `NeighborClocks.GetAnnouncedOrigin`, `timing.SparseInviteAge`, and `Attempt.Reference` with its copies in calls and events |
| Comments that speak of earlier releases | Three branches for programs that can no longer join a network. The rest migrate stored data, or tell an old phone to upgrade. |
| Identifiers and files that comments name, and metrics that the alerts, the dashboard and the docs name | None is missing. |
| Runs of six or more equal lines | Among the 200 longest, those outside the tests are declarations, imports, unrelated code of the same shape, and two short preambles. |

`deadcode` missed all four unused names. It reports no constants or fields, and it counts an exported method as reachable once its type is converted to an interface.

**The finding that mattered.** The registry's tests of the fence called `LookupForInvite`, which has had no caller in the product since 00014022. Every invite passes `LookupForResponse`, which
rounds the recorded time down to 2 s. That is safe, because a lighthouse clamps each frame to `CoreLifetime`, 4.5 s, and the explorer's rule `live-invite` checks it end to end. But the registry's oracle required 7 s
after an invite, where the product waits 5 to 7 s, and `docs/replication.md` stated the 7 s too.

The tests now use the product's lookup. The oracle requires the invite's lifetime plus the margin. The three tests with exact durations send their invite at a round time, and keep their expected values.
With the rounding raised to 2.5 s, four tests fail.

**The three branches.**

- A lighthouse skipped the check of the issuer's clock if the reply stated no time. It now drops such a reply.
- A TLS record on a link port counted as a router of the first release. It is now a malformed message like any other.
- `mist status` had a form for a router that states no cause.
