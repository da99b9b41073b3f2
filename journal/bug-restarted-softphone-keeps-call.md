# A call outlasted the restart of a softphone that does not register

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** baresip, with a fixed port and no registration, was killed in a call and restarted. 150 s later the peer was still connected, and other callers got `busy`.
- **Cause.** baresip accepts OPTIONS for any dialog. Only a REGISTER or an INVITE made the gateway verify the dialog with a re-INVITE.
- **Fix.** After each response to OPTIONS the gateway looks for two more signs of a restart: a local media port that is no longer bound, and a 481 to an INFO without a body,
  which it sends if the softphone allows INFO. Either causes one re-INVITE, and only the failure of that ends the call. The tester's calls now end after 9 s.
- **Rejected.** A re-INVITE before each `busy`: any caller could then disturb a call's media, and the peer would still stay connected until somebody called.
- **Still open.** A softphone that does not register, accepts any OPTIONS, does not allow INFO, and has no media port that the gateway can see gives no sign in SIP.
  A periodic re-INVITE would find it, but can disturb the media of every live call of such a softphone, and was not tried. Neither was the end of its RTP as a third sign.
  `TestCallEndsIfASoftphoneWithoutInfoRestartsUnchanged` is expected to fail.
- **Cost.** One more local request every 10 s of a call.
- **Test.** `TestPeerLearnsThatTheSoftphoneHasLeft`.
