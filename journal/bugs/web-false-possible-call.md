# The web phone said that someone may be calling although no push had arrived

- **Found by** a developer of the web phone (a model).
- **Symptom.** If the browser replaced the subscription of a closed phone with a password or a slow network, "Someone may be calling" appeared.
- **Cause.** The service worker showed that whenever it could not start or connect its phone, whatever had woken it.
- **Fix.** It does so only while it handles a push, including one that arrives during another run.
- **Cost.** None.
- **Tests.** `TestNewSubscriptionOfALockedPhoneSuggestsNoCall`.
