# Seized keys outlasted `sign`, and a rollback passed after 256 versions

**Found by** a review of the journal and the documents (a model).

**`sign`.** After `revoke-router`, `sign` published only the stage `add`, so the seized key stayed in use until the other stages or a `publish`.
The same held for the lighthouse keys that change when a signer of memberships is withdrawn. The state now records that keys are exposed.
`sign` then finishes the rotation, and writes bundles with the outgoing keys, which go through the stages by themselves once the update is submitted.

The first version left no way to install each stage by hand, which the help of `rotate-keys` describes: `activate` found no rotation. That procedure now
needs `sign --staged` after a revocation. Signing two versions, one for the bundles and a finished one for the update, was rejected: the authority
cannot tell which one the routers have.

A tester of this fix installed the bundles, never submitted the update, and signed again. The second bundles lacked the keys in use, and nothing rang.
A router that has not activated a version now keeps what it uses also across an installation by hand (`TestSecondSignKeepsTheKeysOfAnUnsubmittedRollout`).

**Lineage.** A view lists its last 256 revisions. A restored authority that signed 256 refused versions without `recover` was accepted from then on.
Group keys and revoked members had checks of their own; a revoked portal, an issuer key and a push key had none. Every view now has the digests of all revoked
router keys, a lighthouse's also has the generations of those services, and a router refuses a view that lacks any. `recover` applies the same test, so it no
longer skips such a bundle as old. Other changes, such as an address, can still be undone after 256 versions.

**Failed attempt at that remainder.** A router refused every view whose lineage did not list its own revision. It then also refused the publication after
`authority recover`, as it would every update after an absence of 256 versions. A lineage without a limit grows with each publication in every view.
`TestRollbackOfAnyChangeIsRefusedBeyondTheLineage` is expected to fail. A reviewer (a model) proposed that a router store the revisions that it has refused,
and refuse their descendants. That covers versions that were submitted, unlike those of the test, and was not built.

**Cost.** 9 bytes in every view for each revoked router. An authority cannot return to a binary that writes no such history.

**Tests.** `TestSignAfterARevocationReplacesTheGroupKeys` and `TestRollbackIsRefusedBeyondTheLineage` in `internal/config/authority`.

**Fix of the remainder.** A revision no longer counts as included because of its age, so a router accepts only a view that lists its own. The two objections above are met by bounding the lineage by
its length, at 2,048 revisions, and not by their versions. `recover` then keeps the revisions that it merges, and a router can miss years of daily publications. One that has missed more is refused with the way out, which is a
bundle by hand. Each view grows by up to 9 bytes with each publication, to 18 KB, where the limit was 2.3 KB. The test passes.
