# A recovery hid changes of TURN servers and push

- **Found by** an independent tester of the fixes (a model).
- **Symptom.** An authority and its topology file were restored from before a TURN server was removed. Neither `recover` nor `publish --dry-run`
  said that the next publication would bring the server back.
- **Cause.** Recovery took the servers from the backup, so the old topology file seemed unchanged.
- **Fix.** It takes the TURN servers and push services from the newest directory, and the gateways from the newest lighthouse view. `recover` names each
  difference, and `publish` lists it as a change. The contact address of `[push]` is in no bundle, and comes from the file.
  A later tester found the same for a portal's `retiring`, `udp` and WebSocket settings, which now come from that directory too.
- **Tests.** `TestRecoveryNamesChangedServers` and `TestDryRunAfterARecoveryNamesThePortalsThatWouldReturn` in `test/operations`.
