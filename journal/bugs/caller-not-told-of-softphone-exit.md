# A caller was not told that the ringing softphone had left

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** After a ringing baresip was killed, its caller had a ringback until its own timeout. A ringing softphone that stalled for 6 s while another one dialed lost the call in the same way.
- **Cause.** Without a softphone left, the gateway ignored the call, also after a ring. Its verification cancelled any INVITE after 4 s of silence, also when another softphone
  reported busy. [The rule for connected calls](gateway-drops-connected-call.md) had not been applied to rings.
- **Fix.** The new `Call.ReportGone` sends the GONE record that `Close` already sent, so older callers understand it. The gateway uses it only after a ring, so a gateway without a
  softphone still looks switched off. The verification cancels a ringing softphone's INVITE only if its socket is closed. The tester's callers get `gone` after 38 s.
- **Rejected.** `Reject`: the caller would be told that the user has declined.
- **Cost.** If one softphone is busy and a ringing one on another host vanishes, the caller gets `busy` after up to 42 s instead of 4 s.
- **Tests.** `TestPeerLearnsThatTheSoftphoneHasLeft`, `TestStallDoesNotEndACall`.
