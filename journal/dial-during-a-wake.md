# An attempt starts with the user's action, also during a wake

## Problem

Most callers are suspended when their user dials. `Dial` failed on a suspended phone, and the core refused an attempt until the wake had committed.
The load generator showed two further effects of waiting outside the core. With a lighthouse group down, 1,480 of 2,850 attempts that needed
the group waited for their whole timeout, because the caller's own wake never committed and no attempt existed that could end as `unavailable`.
And 0.65% of eligible attempts failed because another call rang at the caller during its wake.

## Options

| Option | Result |
| --- | --- |
| `Dial` blocks until the commit. | Built first. It is simple, but has both effects, and each driver must repeat the wait. |
| The SDK returns a `Call` that the core does not know yet. | The call has no ID, and each of its methods needs another state. |
| Send the invite with the registration. | It would gain about 0.6 s on wide-area links, but the invite needs the binding's handles, so it is a change of the protocol. It came later, in [first-packet.md](first-packet.md). |
| The core holds the attempt in its table until the commit. | Chosen. |

A held attempt occupies the phone, survives the change of tenure that a killed phone's wake brings, and ends as `unavailable` if portals answer and
the wake does not commit in 11 s. No peer knows of it, so ending it sends nothing.

Its age must not start at the user's action: the first transmission would then state the duration of the wake, which depends on the caller's distance. The
callee derives its timeout from that age, so the caller's timeout starts again too. An attempt can therefore last its timeout plus the wake.

After a change of network the core starts its wake without a region, and sends nothing until the SDK has found one. [`Dial` first blocked there](bugs/dial-blocks-without-a-call.md).
