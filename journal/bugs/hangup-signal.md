# SIGHUP ended programs without their shutdown

- **Found by** an independent tester of field failures (a model).
- **Symptom.** When a terminal closed, the peer of a phone or a SIP gateway stayed connected. The issuer stopped in a way that `Restart=on-failure` does not restart.
- **Cause.** Only the router handled SIGHUP.
- **Fix.** The issuer, the push gateway and the continuous probe ignore it. Every other command treats it as SIGTERM, unless `nohup` has disabled it.
  A router now catches SIGTERM only after it has executed itself again; by reading, a signal caught before that was discarded.
- **Cost.** None.
- **Test.** `TestPhoneHangsUpWhenItsTerminalCloses` in `cmd/mist`.
