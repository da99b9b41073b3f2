# The web phone named wrong causes, and did not block every caller

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** A crashed peer was blamed on the sound, a missing network on the servers, and one's own address on another call. A blocked caller could cause a badge. A withheld caller's row did nothing, and a blocked person lost the name with the history.
- **Cause.** `AudioCall` ignored the peer's silence and the state of the network. The count of dropped calls includes ignored callers. A block stored only the address.
- **Fix.** Calls end as `peer_silent` or `no_network`, and say so while they reconnect. The page refuses its own address, stores the names of blocked people, and offers to block all withheld callers.
  A phone that ignores anyone lists dropped calls as possibly theirs, without a badge. The text of **Share my address** follows **Only contacts**.
- **Cost.** If a blocked caller displaces every report of other callers, those calls show only as a count in **Calls**.
- **Tests.** `TestFailedCallNamesItsCause`, `TestEveryCallerCanBeBlockedAndCausesNoBadge`, `TestScreensAcceptPastedTextAndMatchTheSettings`.
