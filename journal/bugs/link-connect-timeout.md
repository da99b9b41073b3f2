# No link started above a round trip of 1 s

- **Found by** an independent tester of the routers (a model), by reading.
- **Cause.** The TCP handshake had a timeout of 1 s, although links otherwise allow 1.5 s, for two hops by satellite.
- **Fix.** The timeout is 2 s. A dialer still sends a SYN each second, because the kernel repeats the first.
- **Cost.** A neighbor's second address is tried 1 s later if the first is silent.
- **Test.** A row of `TestOrderingConstraints`. No link was run over such a path.
