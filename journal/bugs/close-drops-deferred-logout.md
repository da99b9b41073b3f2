# `Close` dropped a deferred `Logout`

- **Found by** an independent tester of the fixes (a model), in 16 of 36 trials on real processes.
- **Symptom.** The context of `Logout` ended while it [waited for the peer of a call](logout-during-resume-or-outage.md). After `Close`, the device still got pushes.
- **Cause.** The shutdown knew only of a logout whose request had started. Otherwise it renewed the tenure, with route and push token, or sent nothing
  if the peer had just confirmed the hang-up.
- **Fix.** A shutdown starts the deferred request as soon as the phone has a binding. During a roam it first registers, so that the hang-up can leave.
- **Failed attempt.** Starting the request only if no call awaited the access link did not pass a test with a silent peer and a round trip of 600 ms.
- **Result.** 0 of 36 trials had a push.
- **Cost.** `Close` can use its whole 3 s for the logout. A hang-up that has not passed the lighthouse by the logout's commit is lost, and the peer gets `gone`.
- **Test.** `TestCloseCompletesADeferredLogout`.
