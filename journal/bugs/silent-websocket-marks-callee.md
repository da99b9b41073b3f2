# A call to a silent WebSocket phone marked its socket

**Found by** independent testers of the routers and of privacy (models). Up to 90 s after a call to a phone that was frozen or had no
coverage, `ss` on its portal showed the callee's address: 16 of 16 sockets, and 0 of 64 others. Without a call, an address stayed for 331 s.

**Cause.** The invite starts a TLS key update, whose timeout closed only that socket. The close was orderly, so the kernel kept the
socket with its unsent bytes. The attachment outlived the connection, and held 8 bits of a hash of the address.

**First fix, which was wrong.** The timeout reset the socket and removed its attachments. Two independent testers (models) showed that
the one reset is lost in the outage, and that a phone ignores it if it lacks earlier bytes (RFC 5961). After an outage of 10 s, phones rang
29 to 60 s after `Dial`, against 13 to 17 s at 569f4cb. Any keepalive also restarted the timeout, so a phone that could send but not
receive stayed marked for 16 s.

**Fix.** A portal cannot repeat a reset without keeping the address, so it keeps the connection and makes it look idle. At the
socket's last regular renewal within 8 s, the new socket continues at the first unacknowledged byte, the TLS secrets become random, and the core
discards the attachment's frames. The caller's next invite, or the key update after the phone's next packet, fails to decrypt, and the phone
reconnects to the same attachment. Input restarts the timeout only if the phone also acknowledges bytes. Every close is still a reset, and no
attachment stores the hash. A portal that cannot renew sockets keeps the connection until the lease ends.

A phone that has received a part of the discarded bytes gets no acknowledgment again. On Linux it closes such a connection after
10 s (`TCP_USER_TIMEOUT`), and elsewhere after 60 s. A phone also repeats a handshake at once when its connection ends.

My first version answered an undecryptable record with a full-size one. That marked 18 of 48 sockets at their next keepalive.

**Measured.** After an outage of 10 s, 48 of 48 phones rang within 17 s of `Dial`, and 47 of 48 at 569f4cb.

**What remains.** The reconnection after such an outage shows in the new socket's counts for up to 4 s, like the one that every phone makes each 2.5 to 5
minutes. An attachment outlives a connection that the phone's side has closed, without its address.

**Tests.** `TestSilentCalleeKeepsAConnectionThatLooksIdle`, `TestNextInviteMakesAPhoneReconnectAfterItsOutage`,
`TestKeepaliveMakesAPhoneReconnectAfterItsOutage`, `TestKeepaliveDoesNotPostponeTheErasureOfAnUndeliveredInvite`,
`TestKernelKeepsNoSocketOfAClosedConnection`, `TestLostConnectionEndsTheWaitForAHandshake` and `TestWebSocketAttachmentHoldsNoHashOfTheAddress`.
Built into 569f4cb, `mist audit` marks 8 of 8 such callees and no control phone (`TestLeaksOfSilentPartiesAndRegistrationsAreFound`).
