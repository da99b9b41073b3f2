# `Answer` waited for an attempt that its caller had evicted

- **Found by** an independent tester of client records (a model).
- **Symptom.** A callee answered during its own outage. The caller timed out and placed 70 more calls. `Answer` still waited 75 s after the outage.
- **Cause.** The caller kept the keys of 64 attempts that had timed out, or had got no response, and without them it could not respond. A callee that has answered has no deadline.
- **Fix.** A phone evicts no outgoing call with an unconfirmed end for 15 minutes, whether it timed out, was cancelled or was hung up.
- **Cost.** The table holds as many of those as the quota of 24 invites a second permits: 21,600. A gateway scans them at each step.
- **Failed attempt.** Keeping only the attempts that had got a response left the tester's case, in which the outage also took RINGING.
- **Test.** `TestLaterAttemptsDoNotEvictATimedOutAttemptThatWasAnswered`.
