# The event loop's tests failed now and then with a port in use

- **Found by** a CI run.
- **Symptom.** `TestFramesSurviveAFullWindow` failed with "listen on UDP address 127.0.0.1:41295: address already in use".
- **Cause.** The test let the kernel select a free TCP port, and then bound the same port for UDP. Any test that ran beside it could hold that port.
  The other tests that need both protocols use ports below the ephemeral range, or retry.
- **Fix.** The test selects a port below the ephemeral range that is free for both.
- **Tests.** Beside 4,000 open UDP sockets, six runs of the package had 10 failures before the fix and none after it.
