# A closed web phone could lose its pushes without a sign

- **Found by** an independent tester of field failures (a model).
- **Symptom.** After the browser had replaced the subscription, pushes went to the old endpoint. Three of seven pushes for an ignored caller showed no notification, for which Safari ends a subscription.
- **Cause.** The service worker renewed only a missing subscription, and a page that owned the phone renewed none. The worker took any displayed notification as sufficient, which is Chromium's rule. The manual also lacked the push host of Chromium's other channels.
- **Fix.** Both compare the browser's subscription with the stored one. The new one is stored before its upload, because a suspension meanwhile restored the old one. A failed renewal shows a notification.
  Each push shows a notification of its own within 20 s, and closes the silent one at once if another is displayed.
- **Cost.** None. The rule for Safari is taken from WebKit's source.
- **Tests.** `TestReplacedSubscriptionGetsThePushes`, `TestEveryPushShowsANotification`.
