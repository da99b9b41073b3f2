# `Close` sent no hang-up during a roam

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** The peer stayed connected for 57 s and got `gone`, if the phone closed just after a network change, with a round trip of 400 ms. So it did after a `Close` during its
  own outage of 1.4 s, which its heartbeats do not show.
- **Cause.** `Close` starts a new tenure after 1 s, and its commit discarded the calls. In a roam, that commit is the first moment at which the phone can send.
- **Fix.** Calls that still repeat their end continue under the new tenure, until the peer confirms or the 3 s of `Close` are over. A call whose repetitions have ended stays silent, so no late
  frame [marks the phone](retransmissions-mark-phone.md). Completing the roam first would have left a slow link no time for the new tenure.
- **Cost.** `Close` takes all 3 s if a peer is silent and its call has just ended.
- **What remains.** An outage that outlasts the last repetition of `Close`, but is shorter than about 4.5 s, can still go unnoticed, and the end [arrives late](end-of-call-arrives-late.md).
- **Tests.** `TestCloseDuringASlowRoamTellsThePeer`, `TestCloseRepeatsTheEndThroughAShortOutageOfThePeer`.
