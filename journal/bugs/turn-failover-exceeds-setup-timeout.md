# One silent TURN server failed calls although another worked

**Found by** an independent tester of the SIP gateway (a model).

**Symptom.** On a network that passed only TLS, with one of two servers silent, 6 of 8 calls got 503 or 488.

**Cause.** The gateway tried URLs in turn for 4 s each, so five silent ones used all of its 20 s.

**Fix.** The attempt at a server's next URL starts after 1 s, and the first allocation wins. Servers are still tried in turn, because the fastest would
show where the phone is. The same 8 calls connect.

**Cost.** A later URL wins if it is over 1 s faster. A silent server with three URLs takes 6 s, so three of them can still fail a call.

**Test.** `TestSilentURLsDoNotExhaustTheSetupTimeout` in `mediarelay`.
