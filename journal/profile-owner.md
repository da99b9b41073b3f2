# One owner writes a profile

## Problem

At 42c8ca2a a phone in the second half of its membership destroyed its own `state.json` if it quit during a renewal, or while
the issuer was down. A renewal runs a second `Phone`, so that an issuer which is down delays no roam. That phone had a `store`
with the real profile, a dummy lock and an empty state. It had written nothing until `saveRecentIncarnations` was added to every
step. It then replaced the device ID with zero, and the next start failed. The main phone usually hid the damage by its next write.

## Options

| Option | Result |
| --- | --- |
| Skip that write while `isEnrolling` is set. | It fixes this write. The next one that somebody adds to `runStep` repeats the bug. |
| Renew on the main phone's attachments. | One phone, but a request to an issuer that is down would hold the only request slot, and delay roams. |
| Give a `Phone` no way to write except a `profileWriter`, and create the real one only with the lock. | Chosen. |

A `Phone` sees its profile through `profileReader`, which has no write. `profileOwner` holds the lock, is the only code that can
name `state.json` in a write, and refuses a state whose format version or device ID differs from the one that it loaded. A phone
that requests a certificate gets an `enrollmentResult`, which is memory. The owner saves the certificate afterward, and only if
the installed one is still the one that was renewed: the old code could also replace a certificate that the user had just installed.

## Profiles that are already damaged

The file has the address, and zeros for the format version and the device ID. No other file holds the ID, and no reply of a lighthouse does.

| Option | Result |
| --- | --- |
| Refuse to start, as before. | The advice to delete the file led to `superseded`, with no explanation. |
| Make the first `Resume` a takeover. | A user who had moved to another device, which is likely after such a failure, would lose it to an unattended restart. |
| Start with a new ID, and explain the refusal. | Chosen. `Resume` fails with `ErrDeviceIDLost`, which names the one `Login` that repairs it. |
