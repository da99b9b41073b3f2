# An operator with a closed page was dropped without notice

- **Found by** an independent tester of the clients (a model).
- **Symptom.** After three untouched notifications the operator counted as unreachable, the hotline closed at once, and nothing told the operator.
- **Cause.** Only a ring counted as an unanswered call, and a service worker only previews calls. It also sent no reports.
- **Fix.** A previewed referral that reaches its timeout counts like a ring. The worker reports the resulting pause, and shows a notification.
- **Cost.** None. A preview sends no ringback, so the hotline still skips the operator for 15 and 30 s after the first two calls.
- **Tests.** `TestOperatorWhoIgnoresThreePreviewsPauses`. No test in a browser covers the notification.
