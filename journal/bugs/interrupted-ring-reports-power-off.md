# Control-C during an outgoing ring reported `power_off`

- **Found by** an independent tester of the command line (a model).
- **Symptom.** `mist phone` printed "Call ended: power_off." in 45 of 80 runs, while the callee always got `cancelled`.
- **Cause.** A goroutine of `Dial` cancels the attempt when its context ends. It raced with the console's `Close`.
- **Fix.** After an interrupt the console cancels its attempts before `Close`. 80 of 80 runs print `cancelled`.
- **Test.** `TestInterruptCancelsAnOutgoingRing` in `internal/app/console`.
