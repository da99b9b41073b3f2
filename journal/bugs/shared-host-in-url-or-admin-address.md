# The authority accepted a lighthouse on a portal's host

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** `mist authority check` called a topology valid in which a lighthouse's `address` and a portal's `websocket_url` had one host, or their `admin_address` one IP.
- **Cause.** The list of a router's hosts omitted both keys. `udp` takes only IPs, so the URL is a portal's only host name.
- **Fix.** Both count, also against the issuer, push gateways and TURN servers. A loopback `admin_address` names no machine. Portals may still share the host of a URL, which can be a proxy.
- **Cost.** A topology that was accepted for this reason is now refused.
- **Test.** `TestSharedHosts` in `internal/config/topologyfile`.
