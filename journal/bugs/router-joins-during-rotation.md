# A router that joined during a key rotation could not open the handles in use

- **Found by** a review of the journal and the documents (a model).
- **Symptom.** One publication rotated a group's keys, and the next added a member before the rotation was complete. The new member lacked the outgoing key,
  and took traffic. Before the activation, its siblings were even judged to be behind it.
- **Cause.** The authority destroys the old key when it publishes the rotation.
- **Rejected.** Keeping that key for first bundles: a replacement router would make a seized key valid again. Avoiding every member that lacks a sibling's oldest
  key: each ordinary rotation would send all traffic to the last member to retire it.
- **Fix.** While a neighbor's own rollout has not reached the retirement, it tells a member that appears without a sibling's outgoing key (`internal/core/link/keys.go`).
  The member is not ready once most neighbors agree, with the cause `stale_keys`, and a lighthouse hands over its leadership. The protocol is unchanged.
- **Cost.** The new member takes no traffic for up to about two minutes.
- **Tests.** `TestRouterThatJoinsDuringARotationIsAvoided` and `TestRotationMakesNoRouterUnready` in `internal/lab/scenario`. They replace a test
  which expected the first bundle to hold the old key.
