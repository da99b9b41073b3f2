# A call to a silent WebSocket phone marked its socket

**Found by** independent testers of the routers and of privacy (models). Up to 90 s after a call to a phone that was frozen or had no
coverage, `ss` on its portal showed the callee's address: 16 of 16 sockets, and 0 of 64 others. Without a call, an address stayed for 331 s.

**Cause.** The invite starts a TLS key update, whose timeout closed only that socket. The close was orderly, so the kernel kept the
socket with its unsent bytes. The attachment outlived the connection, and held 8 bits of a hash of the address.

**Fix.** Every socket has a linger time of zero, so each close is a reset. The timeout also removes the connection's attachments, and no
attachment stores the hash. Afterwards 0 of 16 sockets were marked after 15 s, and 0 of 24 addresses remained after 185 s.

**Cost.** A WebSocket phone that is silent for 8 s after traffic needs a new handshake and registration. A lost reset is not repeated.

**Tests.** `TestKernelKeepsNoSocketOfAClosedConnection`, `TestKeyUpdateTimeoutRemovesOnlyItsOwnAttachment` and
`TestWebSocketAttachmentHoldsNoHashOfTheAddress`. `mist audit` does not look for this leak.
