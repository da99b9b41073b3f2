# The outage of one push service stopped the pushes of all others

- **Found by** an independent tester of the promises under load (a model).
- **Symptom.** One service returned 503, and its phones got 150 attempts a second. From 29 s on, 20 of 21 calls to phones of a healthy service got no push.
- **Cause.** A failed push stays pending for its invite's 2 minutes, and a member with 4,096 pending pushes refused every new one.
- **Fix.** A new push replaces the oldest one that has failed. A quota per service is impossible, because a lighthouse must not know a token's service.
- **Cost.** A replaced push starts again only with a retransmission. If its caller has given up, the failed service's recovery does not wake that phone. `pending_pushes_full` counts these too.
- **Test.** `TestNewPushReplacesAFailedOneAtTheLimit`.
