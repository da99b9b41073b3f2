# A hotline with busy operators refused most of 20 callers a second

- **Found by** the developer who fixed [the lasting rush](hotline-rush-starves-operators.md) (a model), as a regression of that fix.
- **Symptom.** While ten operators took calls of 3 s, the hotline admitted 5 to 8 of 20 callers a second after its burst.
- **Cause.** That load took 296 of the 300 frames of a quota window, so no threshold could both admit it and protect the operators. Each report and each caller of a full queue cost a claim, an ANSWER and a HANGUP_ACK.
  Rejections also shared the threshold of the admissions, so a small excess grew: a rejection takes up to two frames and more inbox requests.

  | Frames in 3 s at 20 callers a second | Claims | ANSWER | HANGUP_ACK | Positions and referrals | Others | Total |
  | --- | --- | --- | --- | --- | --- | --- |
  | Before, with 50 waiting | 80 | 80 | 80 | 41 | 15 | 296 |
  | After, with 50 waiting | 80 | 80 | 10 | 40 | 15 | 225 |
  | After, with 2,000 waiting and a standby | 80 | 80 | 10 | 62 | 45 | 277 |

- **Fix.** A phone follows a verdict with a HANGUP that draws no HANGUP_ACK. Rejections stop at 255 frames, and admissions at 280.
  Higher thresholds alone had failed. With one threshold of 260, a queue of over 660 callers and a standby still caused refusals.
  Delaying the positions was not built: it would save about 10 frames, because the order after a restart depends on recent positions.
- **Cost.** If that HANGUP is lost, the hotline keeps the call for 30 s and then hangs up itself. Phones of earlier releases still cost three frames, and earlier hotlines ignore the field.
  At 60 callers a second a hotline with a standby admits only about 13, which is [an open bug](../../docs/known-issues.md#hotline-operators).
- **Tests.** `TestHotlineWithBusyOperatorsAdmitsTwentyCallersASecond`, `TestHangupWithoutAckCostsItsPeerNoFrame`, `TestHangupWithoutAckIsRepeatedOnlyIfItsPeerHasMissedIt`, `TestRejectionsLeaveQuotaForAdmissions`.
