# The takeover horizon hides a call that never rang

Open.

- **Found by** a developer (a model), in virtual time, after [a related fix](bug-kill-after-takeover-loses-call.md).
- **Symptom.** A call to a new device that was killed is not shown as missed in two cases:
  1. The kill came between the takeover's commit and its acknowledgment, and the call began within 10 s of the commit.
  2. The call began after the acknowledgment, but by less than the excess in its invite's age. That is up to 4 s for a caller on a slow link.
- **Cause.** The phone knows only the stated age, which excludes up to `FrameLifetime` in transit. By that age, such an attempt equals a delayed one that
  has rung at the replaced device.
- **Failed attempt.** A horizon without `FrameLifetime` shows the call of the first test. It also shows a call as missed that has rung at the replaced device,
  if its invite is delayed by 5 s (`TestPhoneKilledDuringOrAfterItsTakeoverHidesACallThatRangElsewhere`).
- **Untried.** An age query would help while the caller still waits. Otherwise the lighthouses must state that no member has forwarded the attempt to an earlier
  device. That needs a new field, and a record of forwarded attempts at every member.
- **Tests.** `TestPhoneKilledBeforeItsTakeoverIsAcknowledgedShowsAMissedCall` and `TestPhoneKilledAfterItsTakeoverShowsAMissedCallOfASlowCaller` are expected to fail.
