# A restored profile showed a missed call again

- **Found by** an independent tester of histories (a model), in 30 of 3,362 missed calls, under a load that restored profiles often.
- **Symptom.** A phone shows a missed call. Within 2 minutes its profile is restored from before that call, and it shows the call again.
- **Cause.** The caller of a missed call gets no response, so it keeps retransmitting. The phone's dismissal erased the held invite, but the lighthouses held the next
  transmission again if the phone had suspended.
- **Fix.** A lighthouse does not hold an attempt whose invite a verdict or dismissal has erased. Such an attempt already got no further push.
- **Open.** A transmission still reaches the restored phone if the caller is waiting, or if the phone registers within 3 s of it. The lighthouses also know no verdict for an attempt
  that they did not hold at its dismissal, and hold its later transmissions.
- **Failed attempt.** Discarding every transmission of a decided attempt passes the test below. But a callee repeats a lost refusal only for a retransmission, so its caller
  timed out: `TestCallerOfAWokenPhoneGetsALostRefusalAgain` failed.
- **Rejected.** A response to the caller would tell it that the phone has restarted, and would end an attempt that may be ringing at another device.
- **Tests.** `TestRestoredBackupDoesNotRepeatTheMissedCallOfAnEndedAttempt`. `TestRestoredBackupDoesNotRepeatTheMissedCallOfAWaitingCaller` is expected to fail.
