# One read error ended a phone's UDP reader

**Found by.** An independent tester of the SDK (a model).

**Symptom.** After one error from a socket of `Options.ListenPacket`, calls timed out while the phone showed `online`.

**Cause.** The reader took every error for the closing of its socket.

**Fix.** It ends only with its sockets, and reads again 50 ms after an error. The routers' UDP and link readers already continue
after an error. The issuer and the push gateway return the error and exit.

**Cost.** None.

**Tests.** `TestReaderSurvivesReadErrors` in `transport`.
