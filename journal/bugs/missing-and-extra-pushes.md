# A call can cause no push, or two (open)

**Found by** a review of the journal and the documents (a model).

**No push.** ntfy drops the message for a handset that is disconnected at that moment, because the gateway sends `Cache: no`. Without the header,
ntfy shows the times of 12 hours of calls to anyone with the endpoint (`push-services.md`). The [final push](kill-during-wake-loses-call.md) reaches a handset
that is connected 100 s later. Earlier repetitions would give every slow wake several pushes.
The gateway cannot infer that a server may store them: a private address or an organization's own name does not show who can poll the endpoint, and the stored times remain on that server's disk. A fix therefore needs the operator's declaration.

**Two pushes.** A gateway falls silent after it has sent the message, and the lighthouse asks the next. It cannot tell this from a gateway that failed before
sending, and Web Push has no idempotency key, so the choice is between a second push and a lost call.
A gateway that sent only after the lighthouse's confirmation would only move the gap, because it can still fail after that confirmation, before or after sending.
The extra pushes during moves had [another cause](resealed-invite-pushes-twice.md), which is fixed.

**Tests.** `TestServiceMayStoreAPushForADisconnectedHandset` and `TestFailoverAfterALostReplyCausesOnePush` in `internal/app/pushgateway`, expected to fail.
