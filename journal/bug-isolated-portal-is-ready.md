# Open: isolated portal is ready

- **Found by** an independent tester of the routers (a model).
- **Trigger.** A region reaches no spine.
- **Symptom.** Its portals' `/readyz` is 200.
- **Cause, by reading.** A portal's readiness considers only its relays.
- **Fix.** None yet.
- **Test.** `TestPortalWithoutPathToSpinesIsNotReady`, which is expected to fail.
