# Seized keys outlast `sign`, and a rollback passes after 256 versions (open)

**Found by** a review of the journal and the documents (a model).

**`sign`.** After `revoke-router`, `sign` publishes only the stage `add`, so the seized key stays in use until the other stages or a `publish`.
It prints the next stage as unfinished. The same holds for the lighthouse keys that change when a signer of memberships is withdrawn. Bundles are installed
by hand in any order, so each must work with the one before. A fix would have `sign` write bundles that go through the stages by themselves. That has not been tried.

**Lineage.** A view lists its last 256 revisions. A restored authority that signs 256 refused versions without `recover` is accepted from then on, because
a router cannot tell that from having been offline for as long. Group keys and revoked members have checks of their own; a revoked portal has none.
Refusing would lock out every router that really was offline, and a complete lineage has no bound. No other fix has been tried.

**Tests.** `TestSignAfterARevocationReplacesTheGroupKeys` and `TestRollbackIsRefusedBeyondTheLineage` in `internal/config/authority`, expected to fail.
