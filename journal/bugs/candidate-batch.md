# A batch of trickled candidates passed whole

- **Found by** an independent tester of the SDK (a model).
- **Symptom.** A message with several relay candidates of one component reached the peer unchanged, and showed which transports the phone has.
- **Cause.** The selection skipped every message that did not have exactly one candidate, and took it for a description.
- **Fix.** `SelectInMessage` walks JSON arrays, objects and lines of text, and removes each candidate whose component the peer already has.
  The fields around a candidate, or the preceding `a=mid`, name its stream. A message of which no candidate remains is not sent.
- **Second round.** A tester of that fix found that an end-of-candidates marker lent its stream to the only candidate beside it, and that fragments with a media
  line (RFC 8840) counted as descriptions. The walk now always descends to the candidate, and only a version line marks a description.
- **Cost.** JSON from which something is removed is encoded again, so its keys are sorted.
- **Tests.** `TestBatchPassesOneCandidateOfAComponent` and `TestBatchKeepsTheCandidatesOfDifferentStreams`.
