# Why a late return and a flood of records stay open

This entry lists the designs for three [open bugs](../docs/known-issues.md#open-bugs), and those that were rejected for a fixed one. None was built.

## A killed party returns after more than 15 minutes

The peer of a [hidden call](hidden-calls.md) cannot send a [query](call-queries.md), so only its old handle can draw an answer. A peer whose call has ended has the same handle.
Something must therefore remember that this call was open, or else every former peer can learn when the phone next starts.

| Design | Verdict |
| --- | --- |
| The phone gives its peer a token, and answers GONE once for it. | Every former peer has a token. It shows that peer the phone's next start for 48 hours, as a longer `gone` would, and a hostile callee can compare that time with a guessed address. |
| The phone saves the open call. | A seized handset shows an anonymous call, and the profile's modification time dates it afterwards. |
| The caller's lighthouses store that it is in a call. | A group that serves both parties links the withheld caller to the callee's record. |
| The callee's query proves its address without its name. | It helps only a caller that ignores withheld calls. A blocked member could then query that phone from invented addresses. |

## A member evicts another's record

One member can start 6 attempts of priority in 130 s, or 28,000 in a record's retention. The callee's group cannot tell them from the calls of as many members, so no size of the inbox suffices.
The caller's group would have to count for as long as a record lasts.

| Design | Verdict |
| --- | --- |
| The first 8 attempts of a day are evicted last. | A seized lighthouse then lists who has called that day, in place of the last 130 s. The callee of a few withheld calls could intersect such lists. |
| The group remembers only members who exceed a rate. | A flood below that rate still fills an inbox within the hour. |
| The daily count has noise, like a portal's quota. | It hides a call only with an allowance of about 60, which is over 1,200 records for each member. |

## A revoked member's attempt rings a later wake

Only the caller's group knows who calls, and the callee's leader keeps an attempt live for up to 9.5 s after a transmission. [The fix](bugs/revoked-caller-rings-a-later-wake.md) shortens that time after a revocation.

| Design | Verdict |
| --- | --- |
| After each revocation, every leader waits for the next transmission of each attempt. | All calls to waking phones then ring up to 3 s late. It also fails if the caller's group gets the list last. |
| `submit` returns 7 s later. | The phone rings at the same time as before. |

## An earlier process takes over after a loss of all disks

Explorer seed 9200998 found this at e9378d17, and its scenario also fails at 1f507cc6. The emptied group accepts the tenure that the earlier process holds, and the takeover raises only the version.
A handle of the displaced process then names a later tenure than the binding. The lighthouse takes its replica for outdated, and drops the message without `gone`. A callee of a withheld call has no other way to ask.

| Design | Verdict |
| --- | --- |
| The lighthouse responds with `gone` if the binding's version is above the handle's tenure. | The later process may still restore its binding, so this can end a live call. |
| A takeover that restores a binding starts a new tenure. | It ends the calls of a holder that logs in again, and misses a process that restores its binding before its takeover. |
