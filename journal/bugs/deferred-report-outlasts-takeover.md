# A displaced device reported a call that its successor had acknowledged

- **Found by** seeds 113670 and 117953 of the explorer at a1934f90 (`repeated-event`).
- **Cause.** A phone kept a fetched record while the application deferred its screening, and reported it at a timer. The fence covers only records in flight, so another device or process could take over, report the call and
  acknowledge it meanwhile.
- **Wrong guess.** The checker infers from the history that both reports came from one process, which they did not, so it looked wrong. But its inference holds once every report follows a fenced delivery, and the second report can also follow a committed acknowledgment.
- **Fix.** A report is emitted only at the arrival of its record. When the application admits the caller, the phone fetches the record again. That costs one round trip, at the time at which it would acknowledge the report anyway.
- **Second bug.** A phone sent its suspension in the step in which it reported its last record. The reply arrived while the application's acknowledgment was in flight, and was discarded, so the phone stayed awake until the retransmission 0.7 s later.
  It now repeats the suspension as soon as it is ready.
- **Tests.** `TestDisplacedDeviceDoesNotReportACallAfterDeferredScreening`, and `TestSuspensionCompletesAfterTheDeferredScreeningOfADeadCaller` for the second bug.
