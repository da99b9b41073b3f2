# The gateway's TURN client ignored a proxy and NAT64

- **Found by** a review of the code (a model).
- **Symptom.** Behind a mandatory proxy, or with only IPv6, a gateway could log in but reach no TURN server at an IPv4 address, so calls with media got 503.
- **Cause.** The TURN client had its own plain dialer.
- **Fix.** It uses `HTTPS_PROXY` for TCP and TLS, and the NAT64 prefix if there is no IPv4 route. Package `nat64` now serves it and the phone. If the proxy fails, it connects
  directly, as before. The operator's checks stay direct.
- **Cost.** A proxy that does not respond delays an allocation by 2 s.
- **Tests.** `TestAllocationThroughProxy`, `TestAllocationThroughSOCKS` and `TestAllocationThroughNAT64`, with a simulated network. An `https://` proxy has no test.
