# On a slow link the SIP gateway failed calls although a TURN server worked

**Found by** an independent tester of the SIP gateway (a model).

**Symptom.** With one of two servers frozen, calls got 503 or 488 at a round trip of 0.7 s behind a proxy, or 2 s over UDP. At 3.4 s over TLS they did so without a fault.

**Cause.** The timeout of one request grew with the round trip, but all servers shared a constant 20 s. The next server also waited for the
direct fallback of a proxied request, and a server that used up the 20 s was not reported, so later calls chose it again. The timeout of a request omitted the round trips of SOCKS.

**Fix.** A server is reported, and the next one starts, as soon as one request at each of its URLs has had its full timeout. Its fallbacks continue meanwhile.
The bound of the whole search adds the round trips of a silent and a working server. A SOCKS or `https://` proxy adds three round trips to a request.

**Rejected.** Starting the next server earlier would let the nearest one win, which shows where the phone is.

**Cost.** The 503 of a network without a working server can take 18 round trips longer. At a round trip of 3.5 s, a frozen server delays one call in five minutes
by 27 s, or 38 s behind SOCKS. For a callee, that counts toward the caller's timeout.

**Tests.** `TestWorkingServerIsFoundOnASlowLink` and `TestNearServerDoesNotReplaceADistantOneThatAnswersInTime` in `mediarelay`,
and `TestTimeoutsCoverTheHandshakeOfASOCKSProxy` in `turnclient`.
