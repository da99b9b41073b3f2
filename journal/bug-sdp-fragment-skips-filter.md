# Open: sdp fragment skips filter

- **Found by** an independent tester of the fixes (a model).
- **Trigger.** SDP has no origin, connection or candidate line, or is split or escaped.
- **Symptom.** Names and addresses in it reach the peer.
- **Cause, by reading.** The filter does not recognize it.
- **Fix.** None yet.
- **Test.** None yet.
