# Each notification fetched its icon from the web host

- **Found by** a test that blocks the web host.
- **Symptom.** A closed page did not ring while the host was blocked. Otherwise the host got a request at each call, and so learned when an address was called.
- **Cause.** A service worker's own requests bypass its cache, and Chromium shows a notification only after its icon has loaded.
- **Fix.** Notifications have no icon.
- **Test.** `TestBlockedMemberJoinsCallsAndIsWokenWithOnlyAnInvitation`, and `TestClosedPageDeclinesMissesAndBlocks` for the requests.
