# A blocked log stopped a router

- **Found by** independent testers of the routers and of field failures (models).
- **Symptom.** With standard error on a full pipe, the next log line stopped the router. Nothing rang, and SIGTERM did not end it.
- **Cause.** The event loop wrote its log itself. So did the issuer, both gateways, the continuous probe and the SDK in `mist phone`, and `main` wrote the final error.
- **Fix.** Each of them writes to a queue of 1,024 writes (`internal/app/logqueue`). A full queue drops writes and later reports their number. An exit waits 1 s
  for the queue. The services also ignore SIGPIPE, so a reader that exits does not end them.
- **Cost.** A process that is killed loses the lines that it has queued.
- **Tests.** `TestRouterServesAndStopsWithBlockedLog` in `cmd/mist`, and the queue's own test. The other programs share the queue, and have no test of their own.
