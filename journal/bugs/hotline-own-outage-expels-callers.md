# An outage of a hotline's own lighthouses expelled its waiting callers

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** With every operator in a call, the hotline closed 81 s into the outage, and its waiting callers got `hotline_closed` two minutes later.
- **Cause.** A probe needs the hotline's group too, but its failure always counted against the operator's.
- **Fix.** The hotline renews its registration while a probe lacks its receipt. If that fails too, the operator keeps the hotline open. A check after the probe would blame the operator if the outage ended between the two.
- **Cost.** One registration for each probe that takes over 2 s.
- **Tests.** `TestOutageOfTheHotlinesOwnGroupDoesNotCloseIt`, `TestOutageOfTheHotlinesOwnGroupExpelsNoCaller`.
