# One failed accept could end a router's admin server

- **Found by** a review of the routers' sockets (a model), by reading.
- **Symptom.** `/healthz`, `/readyz` and `/metrics` would stop answering while the router ran on.
- **Cause.** `http.Server` retries only errors such as EMFILE. It returns at ENOBUFS, ENOMEM, or a network error that Linux passes on from a new connection.
- **Fix.** The router's listeners retry every error but their own closing, at their usual pace. The link and WebSocket accept loops, and all UDP reads, already did.
- **Test.** `TestAcceptFailsOnlyAfterClose`.
