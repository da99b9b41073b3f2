# Hidden calls

## Problem

A withheld caller and a hotline's operator hide their identity from a peer who has the call's keys and its ID. That peer could address a guessed identity with a part of the call, and see whether the phone reacted differently.
The first list of such paths had four entries: a query, an invite with the same ID, a query after the end, and an end record. Reading for more found five others.

- A response to any query gives its sender a handle for the guess. A PROBE of the hidden call by that handle reached the call. So did a PROBE of a named call by the hidden call's handle.
- An ordinary invite in a referral's box opened only at the right operator, and so did the referral's invite in a box for the guess.
- A refresh in a box for the guess drew a receipt only if the referral's box had started that attempt. The phone has no part in that.
- The operator's inbox had the referral's call ID, so an ordinary invite with it rang everywhere else.
- The ID of an end record is a valid call ID, so an invite could test whether an inbox had one.

## Options

| Option | Result |
| --- | --- |
| A check for a hidden call on each path, and a bit in end records that came by identity | It covers the first four, and none of the others. |
| A secret in each box, which the leader delivers | The phone can then ignore a mixed message, but the leader's attempts and records still collide. A path that omits the field leaks. |
| Call IDs that contain a MAC of their callee | It changes every invite and CANCEL, and does not cover handles. |
| The phone's own group masks the call ID of what arrives by a hidden address | Chosen. The mask applies where the address is opened, so every later table separates the calls without a check. No frame grows. |

The mask of a handle is the call's tag, which the phone already sends and the peer's phone never sees. The mask of a box follows from its key. An invite's prologue has the call ID, so an ordinary invite in a masked box decrypts nowhere.

A withheld call keeps one ID at both phones, because applications compare them. An invite that reuses it is another call, and gets a local ID.

## What remains

- The guessed phone and the hidden one are busy, off or flooded at the same times. A test for `busy` leaves a report, or rings.
- The peer's lighthouses see the tag. Together with a modified peer they can remove the mask of a handle.
- A masked reply handle has no random salt, so the peer's group sees it repeat within a minute.
