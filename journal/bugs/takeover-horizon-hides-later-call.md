# The takeover horizon hides a call that never rang

Open in part.

- **Found by** a developer (a model), in virtual time, after [a related fix](kill-after-takeover-loses-call.md).
- **Symptom.** A call to a new device that was killed is not shown as missed in two cases:
  1. The kill came between the takeover's commit and its acknowledgment, and the call began within 10 s of the commit.
  2. The call began after the acknowledgment, but by less than the excess in its invite's age. That is up to 4 s for a caller on a slow link.
- **Cause.** The phone knows only the stated age, which excludes up to `FrameLifetime` in transit. By that age, such an attempt equals a delayed one that
  has rung at the replaced device.
- **Failed attempt.** A horizon without `FrameLifetime` shows the call of the first test. It also shows a call as missed that has rung at the replaced device,
  if its invite is delayed by 5 s (`TestPhoneKilledDuringOrAfterItsTakeoverHidesACallThatRangElsewhere`).
- **Fix,** proposed by a reviewer (a model). If only the horizon hides an invite, and by less than `FrameLifetime`, the phone sends [an age query](../age-query.md), also before
  its tenure is acknowledged. The report bounds the attempt's start without the time in transit. It decides only the missed call, and the attempt never rings.
- **Faults of the first versions.** An unanswered query caused a second push, and made `Suspend` fail with `ErrCallInProgress`. The phone now dismisses the invite
  with the query, and does not count it as a call. The age from `applyReport` is never negative, which hid every call until the horizon had passed.
- **Cost.** A query, a report and a dismissal for such an attempt. A caller who is not ignored learns that the callee took over in the last seconds, as after any login.
- **Open.** Without the acknowledgment, a member may forward invites to the replaced device for `ReadLease`, so a call within about 4 s of the commit stays hidden, or 7 s over a slow link.
  So does one whose caller no longer answers, or whose invite is stale, or that finds the phone suspending or with `DeferRinging`. The lighthouses would have to state
  that no member has forwarded the attempt to an earlier device. That needs a new field, and a record of forwarded attempts at every member, and was not built.
  `TestPhoneKilledBeforeItsTakeoverIsAcknowledgedShowsAnImmediateCall` is expected to fail.
- **Tests.** `TestPhoneKilledBeforeItsTakeoverIsAcknowledgedShowsAMissedCall`, `TestPhoneKilledAfterItsTakeoverShowsAMissedCallOfASlowCaller`,
  `TestUnansweredAgeQueryAfterATakeoverCausesNoPushAndPermitsASuspension`. `TestPhoneKilledDuringOrAfterItsTakeoverHidesACallThatRangElsewhere` fails if the phone accepts every report.
