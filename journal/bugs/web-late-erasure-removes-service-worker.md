# A delayed erasure removed the service worker of a new identity

- **Found by** an independent tester of the clients (a model).
- **Symptom.** An erasure waited for a frozen tab, and the user joined again in a new tab. Once the frozen tab had closed, the new phone had no service worker and no cache, and did not start without its web host.
- **Cause.** The erasure removes both after [its wait for frozen tabs](web-lock-misses-separated-tab.md), which has no bound.
- **Fix.** The erasure keeps both if a page has created a new storage meanwhile. A Web Lock orders that decision and a page's search for the service worker. A new page does not wait for the whole erasure, because a frozen tab would then prevent joining.
- **Cost.** The service worker and the cache, which hold no user data, stay if a new tab has only shown the first screen. That tab would have installed them anyway.
- **Tests.** `TestDelayedErasureRemovesTheServiceWorkerUnlessANewIdentityUsesIt`.
