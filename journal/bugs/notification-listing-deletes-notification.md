# Listing notifications deleted one that was being shown

## Symptom

In CI, `TestClosedPageDeclinesMissesAndBlocks` waited 90 s for the notification of a missed call. One of 25 repetitions under load failed in the same way. Its log of the
notification API shows that the service worker had shown the missed call and never closed it, and that `getNotifications` then returned nothing.

## Cause

In Chromium's source, `showNotification` first writes a record, and then displays it on another thread. `getNotifications` compares the records with what is on the screen, and deletes
each older one that is not. A call between the two steps therefore deletes the new record. The notification appears, but no script can list or close it.

| `getNotifications` beside 150 notifications, on a loaded machine | Lost |
| --- | --- |
| never | 0 |
| every 50 ms, as the tests polled | 18 |
| continuously | 75 |

The test caused its own failure, but the product had the same race: it lists notifications to close one, and at the end of each push. A ring that was lost so would have stayed on the screen after its call.

## Fix

Pages and the service worker make each call under one Web Lock, which the tests take too. A frozen page keeps its locks, so a waiter steals this one after 2 s.
Without the lock, a test lost 5 of 10.

The service worker also forgot a caller only after it had shown the missed call. A redial in that interval counted as already shown, and rang only at its next invite. It now forgets the caller first.

## What remains

That test later lost one notification despite the lock. With 6 to 9 browsers on 2 or 3 CPUs, the phone's code lost 1 of about 9,000. Its log shows no overlapping call, no stolen lock and no call by the page.
A plain loop that shows, lists and closes, one call at a time, lost 1 of 45,000. Both losses were in their browser's first minute. The cause is therefore in Chromium, and was not found.

The phone does not show a missing notification again, because it cannot tell one from a notification that its user has dismissed.
`TestListingOfNotificationsNeverOverlapsShowingOne` replaces the test. It counts overlapping calls, which the phone controls, and so fails at the first one, even if Chromium loses nothing.
