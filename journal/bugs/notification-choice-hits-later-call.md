# A decline in a notification also declined the next call

- **Found by** an independent tester of the clients (a model).
- **Symptom.** A hidden page declined the same caller's next call, or any withheld one, as soon as the user opened it.
- **Cause.** The service worker declined the first call, and also passed the choice to every page. A page kept it for 20 s from its arrival, which for a frozen page is when it next runs.
- **Fix.** A decline applies only to a call that already rings in the page. An answer expires 20 s after the tap.
- **Cost.** A call whose notification is declined while the page is starting rings in that page.
- **Tests.** `TestChoiceInANotificationAppliesToNoLaterCall`.
