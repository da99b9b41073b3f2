# The SIP gateway treated a hotline's calls as ordinary ones

- **Found by** an independent tester of the SDK and the gateways (a model).
- **Symptom.** An answered callback reached no operator. An operator whose softphone was down for 70 s was paused, and nothing said so. Each offer that the softphone refused left a missed call with the caller's name and address.
- **Cause.** The gateway looked at none of `Call.IsCallback`, `Peer.Hotline` and `Status.Operator`. The SDK counted a timeout as unanswered although its deferred ring was never confirmed.
- **Fix.** The gateway accepts a callback with the softphone's offer, and continues the same dialog with the new call. It acknowledges a referred call without a report, and announces a pause or a removal from the list in its log and by a MESSAGE.
  The SDK counts only calls that have rung, and the hotline [skips a dead softphone](dead-softphone-is-not-skipped.md) like a phone that is off.
- **Options tried.** The ACK cannot wait for the operator's answer, because a softphone gives up after 32 s. It puts the softphone on hold instead, and a re-INVITE follows.
  A new registration does not end a pause, because a softphone also registers while its user is away.
- **Cost.** The member hears silence until the operator answers. A paused operator must stop the gateway to sign in.
- **Tests.** `TestCallbackReachesTheOperator`, `TestOperatorGetsNoReportOfTheHotlinesCalls`, `TestOperatorIsToldOfAPause`, `TestOperatorWhoseSoftphoneIsDownIsSkippedUntilItReturns`.
