# `block` without a peer blocked the earlier caller

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A member was missed during a call. After that call, `block` blocked the call's peer, and its reply named nobody.
- **Cause.** The console discarded the caller of a report that arrived during a call.
- **Fix.** It records every caller, and prefers the caller of a call in progress. The reply names the peer.
- **Tests.** `TestBlockWithoutAPeerBlocksTheLastCaller`.
