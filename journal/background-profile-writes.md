# The profile is written in the background

## Problem

Every write of `state.json` ran inside a step of the phone, under its mutex, and before that step's packets left. Under protocol 3
that was necessary: the profile had to list a call before it rang, and a request before it was sent. It had three costs.

- A wake wrote twice before its ringback, and a handset's fsync or a browser's IndexedDB transaction can take longer than the network.
- `Close` had to subtract the time of writes from its timeouts, and a retry after a failed write had to be throttled.
- An offline phone needed a timer only to repeat writes, and to erase saved calls.

Protocol 4 keeps call records at the lighthouses. No safety property depends on the profile being current any more: a stale
version costs one conflict, and a stale suspension record starts a new tenure.

## Options

| Option | Result |
| --- | --- |
| Write at the end of the step, after its packets. | The ringback leaves first, but an invite that arrives just after the wake's reply still waits for the mutex. |
| Let the browser's `Storage` return before its transaction completes. | It breaks the contract of `Storage`, so `Suspend` could return with nothing saved. It helps no handset. |
| One background writer, which keeps only the latest version of each record. | Chosen. |

`saver` holds one pending write for each record, and repeats a failed one. The methods whose callers may exit next wait for it
outside the phone's mutex: `Login`, `Resume`, `Logout`, `SetPushSubscription` and `Close`. `Suspend` waits too, and fails if the write does.
`TestWokenPhoneRingsAndAnswersWhileItsStorageIsBlocked` completes a call with a storage that completes no write.

A renewed certificate is still written within a step, because the core reads it back from the profile. That happens twice a year.

What is lost: a displaced device that is killed within one write of `ErrSuperseded` has not recorded its displacement. That is the
state of a device that was off during the takeover, which the lighthouses' tombstones cover.
