# A choice in a notification also applied to the next call

- **Found by** an independent tester of the clients, and a developer of the web phone (models).
- **Symptom.** A hidden page declined the same caller's next call, or any withheld one, as soon as the user opened it. If its call had just ended, **Answer** could open the microphone for a redial or for another withheld caller.
- **Cause.** The page and the service worker matched a choice by the caller's address, because a preview had no call ID. A page also kept the choice for 20 s from its arrival, which for a frozen page is when it next runs.
- **Fix.** A preview has `Peer.PreviewedCallID`, and a notification names its call by that ID. With a password it has a random alias, because the operating system keeps notifications and the caller knows the ID.
  A choice expires 20 s after the tap.
- **Cost.** A new field in the Go and mobile SDKs, which leaves the released signature of `PreviewCall` intact.
- **Tests.** `TestChoiceInANotificationAppliesToNoLaterCall`, `TestPreviewedCallRingsAtTheNextPhone`, `TestLockedPageRingsWithoutNamingTheCaller`.
