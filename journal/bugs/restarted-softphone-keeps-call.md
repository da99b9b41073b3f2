# A call outlasted the restart of a softphone that does not register

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** baresip, with a fixed port and no registration, was killed in a call and restarted. 150 s later the peer was still connected, and other callers got `busy`.
- **Cause.** baresip accepts OPTIONS for any dialog. Only a REGISTER or an INVITE made the gateway verify the dialog with a re-INVITE.
- **Fix.** After each response to OPTIONS the gateway looks for two more signs of a restart: a local media port that is no longer bound, and a 481 to an INFO without a body,
  which it sends if the softphone allows INFO. Either causes one re-INVITE, and only the failure of that ends the call. The tester's calls now end after 9 s.
- **Rejected.** A re-INVITE before each `busy`: any caller could then disturb a call's media, and the peer would still stay connected until somebody called.
- **Second fix.** A softphone that does not register, does not allow INFO and has no visible media port gave neither sign. After three probes without a media packet
  from it, it now gets an INFO all the same, and a re-INVITE with the unchanged description if it refuses that. A scripted softphone's call now ends 37 s after its restart.
- **Failed attempt.** The periodic re-INVITE without the INFO ended a healthy call after 30 s: SIPp, with another host's address in its SDP, aborts at a re-INVITE.
  With `-aa` it accepts INFO, so a 2xx to INFO prevents the re-INVITE.
- **Third fix.** A restarted softphone that ignored INFO kept its call. An INFO that times out after 32 s now causes a re-INVITE, if the softphone has responded to OPTIONS since,
  and has no media, visible port or registration. No further INFO is sent meanwhile. `TestCallEndsIfARestartedSoftphoneIgnoresInfo` failed before.
- **Still open.** The gateway misses the restart of such a softphone if that accepts an INFO for an unknown dialog, against RFC 2976, 2.2
  (`TestCallEndsIfARestartedSoftphoneAcceptsInfo`, expected to fail). A re-INVITE after a 2xx passed that test, but failed `TestRestartDetectionKeepsHealthyCalls`:
  a healthy SIPp gives the same responses. Sparing only softphones without an Allow header would send correct ones a re-INVITE every 30 s; that was not tried.
- **Cost.** One more local request every 10 s of a call. An unregistered softphone on another host that refuses INFO gets a re-INVITE every 30 s while it sends
  neither RTP nor RTCP, and throughout a call with `--direct-media`.
- **Tests.** `TestPeerLearnsThatTheSoftphoneHasLeft`, `TestCallEndsIfASoftphoneWithoutInfoRestartsUnchanged`, `TestRestartDetectionKeepsHealthyCalls`.
