# The callee of a refused attempt waited without end

- **Found by** a load test of real processes (a model), once in 2,348 answered calls of one run with starved routers.
- **Symptom.** The callee answered, the caller got `busy` for overload, and the callee had no outcome 55 s after the last fault, when the run ended.
- **Cause.** A caller whose transmissions were all refused kept the attempt's keys for only 30 s, because nobody could have rung. But a router sends the frames of a silent link
  again on another route, so one transmission can both ring and be refused. The run's history shows no frames, so this cause is inferred from the code.
- **Fix.** A refused attempt keeps its keys for 15 minutes, like one that has timed out. An attempt that the phone's own throttle refuses still keeps nothing.
- **Cost.** Those keys count toward the existing limit of ended calls for longer.
- **Second fix.** A callee whose responses were all lost for over 15 minutes still got no outcome. The caller now keeps the keys of its last 64 such attempts until its tenure ends.
  They cost memory, but no frame and no new tenure. A callee could already keep them alive by sending.
- **What that left.** If the caller's tenure has ended by then, or it has evicted the keys, the callee gets no outcome. The lighthouses hide a restart from a peer after 15 minutes.
- **Failed attempt.** A callee that hangs up 15 minutes after the attempt's timeout passes the test of that case. It cannot tell it from a connected caller whose frames are lost,
  and ended the connected call of `TestConnectedCallSurvivesALongLossOfItsAcknowledgment`.
- **Tests.** `TestAttemptWhoseOnlyTransmissionWasRefusedIsCancelledAtALateResponse` and `TestAnsweredCallEndsAfterALongLossOfAllItsResponses`.
  `TestAnsweredCallEndsAfterItsCallerHasForgottenTheAttempt` failed until [end records](../end-records.md) replaced the keys.
- **Third fix.** A run of 4 million phones on starved machines ended with 27 such rings among 3 million attempts, when it was stopped during the overload. Those that were listed had rung 60 to 90 s earlier. The cause is inferred: the only CANCEL was shed, and
  the caller suspended. In the simulated network the callee's query ends that call 42 s after its answer, once routers admit queries. The callee of an anonymous call has no query, and stayed answered for good. An anonymous caller whose CANCEL has no receipt now
  starts a new tenure when it leaves, which costs a registration (`TestAnsweredCallEndsAfterItsRefusedCallerHasSuspended`).
- **Fourth fix.** That account was wrong in two points. By the run's report those rings were 160 to 180 s old at its end, after 69 s without load. The query had ended the simulated call only because the test's phone stayed awake after its push.
  An application suspends again within seconds, the next query came 10 s later, and no further one requested a push. A wake keeps the tenure, so no lighthouse answered `gone` either. The callee stayed answered for good, also in an ordinary call.
  The leader now [delivers the query at the wake](../call-queries.md#the-push), and the push is repeated. A caller that defers ringing or ignores withheld calls answers no query, and so starts a new tenure like an anonymous one.
- **Rejected.** Lighthouses could answer `gone` for any suspended phone, which would stop the ring at once. A blocked peer could then poll for 15 minutes whether the phone sleeps, and a replica that lags behind a wake would end a new call.
  A new tenure for every refused caller would add a registration to most refusals under overload.
