# The callee's probe found a lost hang-up after more than 60 s

- **Found by** the explorer, seed 16006040 at 020eaccb (`lost-hangup`).
- **Symptom.** The portals drop the callee's in-call packets for 22 s, while control packets pass. The caller hangs up during that time, and the callee's
  call ends 60.11 s later. In the reduced scenario the ACK arrives 0.2 s after the hang-up, and the call ends after 60.31 s. P5 allows 60 s.
- **Cause.** The caller stops repeating HANGUP 4 s after it began, because it has a receipt, so [the callee must ask](end-of-call-arrives-late.md).
  `scheduleProbe` sets the callee's timer to `CallProbeInterval` after the caller's last record. That equals `HangupTimeout`, and leaves no time for
  the probe's round trip, or for a record that arrives after the hang-up. The caller's timer is 3.75 s shorter.
- **Age.** The scripted test fails in the same way at 8ee4821b, where the call ends after 60.04 s. The seed and its reduced scenario pass there:
  they need a hang-up within a fraction of a second of the last record.
- **Fix.** `CallProbeInterval` is 50 s, which leaves a frame's lifetime for the last record and the probe. A long call sends a fifth more probes.
- **Test.** `TestLostHangupJustAfterTheCallersLastRecordArrivesWithinTheHangupTimeout`.
