# The SIP gateway dropped connected calls

- **Found by** independent testers of the SIP gateway and of field failures (models).
- **Symptom.** A connected call ended in three cases: its session refresh waited behind an update to a silent peer; its softphone stalled for 5 s while
  another registered; one `accept` failed for lack of file descriptors, which ended the program.
- **Cause.** Every request waited for the pending update, and only a 200 restarted the session timer. Any registration cut the timeout for silence from 32 s to 4 s.
  Any socket error ended `Serve`.
- **Fix.** A refresh gets its response at once, the gateway's own refresh does not wait for the peer either, and any INVITE or UPDATE restarts the timer. A request that
  needs the peer gets 504 after 31 s, before the softphone's transaction times out. Silence ends a call early only if the softphone's TCP connection is closed, or its
  local UDP port is free. A failed accept or read is repeated, also on the media sockets.
- **Also.** A refresh that the softphone refused was never repeated (read in the code by a tester). The gateway now makes up to five in the second half of the
  interval, and follows a 422.
- **Rejected.** ICMP errors on a second, connected socket: a softphone whose own socket is connected causes them while it runs.
- **Cost.** If a softphone on another host restarts at a new UDP port, its old call holds the line for 33 s instead of 5 s.
- **Tests.** `TestConnectedCallSurvives`, `TestSocketErrorsDoNotEndTheEndpoint`, and "exit in a call, then INVITE" in `TestGateway`.
