# A hotline's status was healthy while nobody could be served

- **Found by** an independent tester of the hotline (a model).
- **Symptom.** With all of its lighthouses down, or with a write that hung, `mist hotline status` had the exit code 0, and no alert fired.
- **Cause.** A phone's state shows only its portals, and the store reported only errors.
- **Fix.** An instance without a call for 20 s renews its registration, and is offline after 40 s without either. A write counts as failed from 10 s on.
- **Cost.** An idle hotline registers every 20 s.
- **Tests.** `TestStatusFailsWhileTheLighthousesAreDown`, `TestStatusFailsWhileAWriteHangs`.
