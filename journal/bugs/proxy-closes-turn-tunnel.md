# A proxy that closed its tunnel failed the call

- **Found by** an independent tester of [an earlier fix](turn-ignores-proxy-and-nat64.md) (a model), which caused it.
- **Symptom.** With UDP blocked and a proxy that accepts CONNECT but carries only TLS, a call got 503, although direct TCP to the TURN server worked.
- **Cause.** The TURN client connected directly only if CONNECT failed.
- **Fix.** It repeats the whole allocation directly after any failure through the proxy. That also covers a silent tunnel and a failed TLS handshake.
- **Cost.** A silent tunnel delays an allocation by 4 s. A URL that fails both ways takes up to 8 s instead of 4 s.
- **Test.** `TestDirectConnectionFollowsAFailedTunnel`.
