# A ring outlasted the gateway or the calling softphone

- **Found by** an independent tester of the SIP gateway (a model).
- **Symptom.** After a gateway was killed, its softphone rang without end. After SIGTERM, the caller heard the ring for a minute. After a calling baresip restarted at the
  same port, the callee rang for a minute, and the redial got 486.
- **Cause.** The state file held only connected calls. A stopping gateway ignored its ringing call before the phone could send `gone`. A restarted baresip accepts OPTIONS
  for any dialog.
- **Fix.** The state file also holds each INVITE without a final response, and the next process sends its CANCEL or 487. The INVITE has `Expires: 120`, in case there is no next
  process. A stopping gateway leaves a call that has rung to the phone's `Close`. When a softphone registers or dials during an attempt, the gateway checks whether the offer's
  media port is still bound. If it cannot see that port, a new contact for the same account and socket [ends the attempt](second-account-ends-attempt.md).
- **Also.** If the softphone answered but the answer could not be sent, the caller heard the ring until the timeout. It now gets `unsupported_media`.
- **Later.** A tester found two more cases: [the callee of a restarted caller](callee-rings-after-caller-restart.md), and [an answer while the gateway is down](answer-while-gateway-is-down.md).
- **Still open.** If the gateway cannot see the media port (another host, or no offer), a softphone that restarts with the same socket and contact and accepts any OPTIONS
  sends the same messages as one that only changes its Call-ID. Its attempt ends at the timeout of 60 s. Ending it at once would cancel live attempts.
  That was tried, for a new registration of the account that dialed. It passes the test, but the test's softphone only dials and then registers, exactly as a live one does
  when its user dials just after its start. No rule on these messages can end one attempt and keep the other, so the change was dropped.
  `TestAttemptEndsIfItsSoftphoneRestartsUnchanged` is expected to fail.
- **Cost.** One more write of the state file per call, outside the call's goroutine. The file has a new optional field, which older versions ignore.
- **Tests.** `TestInterruptedRingEndsOnBothSides`, `TestBaresipCrashes`.
