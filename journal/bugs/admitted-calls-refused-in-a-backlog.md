# Admitted calls were refused while a backlog drained

- **Found by** a trace of the limiters in `sleeping-overload.toml`.
- **Symptom.** For a second or two after each peak of the delay, portals and leaders refused hundreds of wakes of pushed callees, and repetitions of admitted calls.
- **Cause.** Admitted calls had precedence for three quarters of the recently admitted work. Once a limiter refused all new calls, they had all of it.
- **Fix.** They also have precedence within two thirds of the capacity estimate, with a burst of 250 ms. False priorities exhaust that budget, and then get the same share as before.
- **Cost.** None.
- **Tests.** `TestAdmittedCallsPassWhileABacklogLeavesNoRoomForNewOnes`.
