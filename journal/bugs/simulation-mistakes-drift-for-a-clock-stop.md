# The simulation reported a live invite as expired

- **Found by** the explorer, with seed 7420445 (`expired-invite`).
- **Cause.** The clocks of a portal and a relay stood still for the same 24.5 s. The simulation subtracted the stops as each oscillator would have counted them, and those differed by 1,000 ppm.
  It therefore expected every later frame of that link to expire 24.5 ms early. The spine accepted the invite 22.5 ms before its true deadline.
- **Fix.** The simulation compares the stops in true time. The product is unchanged.
- **Test.** `TestEqualClockStopsCancelOutDespiteDrift`.
