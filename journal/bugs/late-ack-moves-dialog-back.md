# A late ACK moved a dialog back to its closed connection

- **Found by** a run of `.ci/run` on a loaded machine, in which `TestGateway/TCP_reconnection` failed once.
- **Symptom.** A softphone sent its ACK, reconnected and registered. The gateway then sent nothing on the new connection.
- **Cause.** Requests and registrations reach a call by separate queues. If the call took the registration first, the earlier ACK moved the dialog back to the old connection.
  That order was inferred for the failed run, which 96 repetitions did not reproduce. A test that forces it has the same symptom.
- **Fix.** An ACK moves the dialog only if it comes from another socket than the one that got the 2xx.
- **Second fix.** A tester of the fix (a model) forced two more orders with the same effect: an UPDATE from the old socket after the REGISTER, and an ACK from the middle socket of two reconnections.
  A call now remembers the flows that a REGISTER has replaced, and no request moves it back to one while the new flow is open. The first request on the new flow clears that list, because CSeq then
  gives the order. A generation number for each flow was not built: UDP has no event from which to number one.
- **Tests.** `TestGateway/ACK_after_a_reconnection` and `TestLateRequestFromAReplacedConnectionDoesNotMoveTheDialog`.
