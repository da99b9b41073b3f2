# A hang-up took the failed transit group again

- **Found by** a developer (a model), in the simulation.
- **Symptom.** If the transit group of a call had been down for 10 s, half of the hang-ups took 60 to 100 s. The peer of a closing phone stayed connected for minutes.
- **Cause.** An end that is addressed by a handle has no route, so its change of route excluded no group. During a reported outage the end has only one such transmission.
  A closing phone's new tenure restarted the end, and the phone stopped before the fourth transmission.
- **Fix.** The change excludes the call's default transit group, which both phones can derive. A closing phone changes the route from the second transmission on. No frame is later than before.
- **Left open.** A call whose route had already changed can draw its failed group.
- **Tests.** Those of `failed_transit_test.go`.
