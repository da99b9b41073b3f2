# After a move of slots, a moved phone's long answers never arrived

- **Found by** an independent tester with a checker of its own (a model).
- **Symptom.** Until a moved phone registered again, an answer or update of three fragments never completed, and its caller timed out. Each shorter message was 0.7 s late.
- **Cause.** A first transmission has an abbreviated sender handle, which the old group completed from a binding that it had erased, and so dropped. Only retransmissions had the whole handle, but the fragments that
  followed each FRAGMENT_ACK counted as first transmissions again.
- **Fix.** The old group passes the locator and the sealed submission to the new one, which opens it with the binding's key. A refusal was not possible, because such a frame has no route for a reply.
  Independently, each repeated fragment is a retransmission once an acknowledgment has shown no progress. Marking all of them doubled the load of a thin link, on which a long answer then took over 15 s.
- **Cost.** A new kind of referral, which an earlier lighthouse drops. A repeated fragment of a stalled transfer arrives through both of the peer's portals.
- **Tests.** `TestFirstTransmissionsOfAMovedPhoneArrive`, `TestLongDescriptionsArriveIfEveryFirstTransmissionIsLost`, `TestReferredEnvelopeNeedsTheKeyOfTheCurrentBinding`.
