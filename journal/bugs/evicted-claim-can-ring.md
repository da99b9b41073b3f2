# Two gaps in the phone's table of attempts

- **Found by** a developer (a model) who reviewed `phone/incoming` and had not written it. Neither was seen in a run.
- **A ring after a report.** A full table evicted an attempt that had not rung before any that had. If a wake had claimed that attempt, and the phone had refused or reported it, a
  delayed invite with the claim could then ring. It needs 1,280 rings that the application has not acknowledged.
- **Fix.** An attempt that the process has claimed costs the nonce if it is evicted while a grant can still arrive, like a ring (`TestReportedClaimOutlastsItsGrantsInATableOfRings`).
- **`missed` for a call that rang.** The reply to a suspension confirmed the acknowledgments that were outstanding at its arrival, not those that the suspension had carried. The phone could
  so forget a ring whose record was still claimed, and later report it as missed. It needs an acknowledgment between the suspension and its reply, two lost messages, and a wake in the same process.
- **Fix.** All transmissions of a suspension carry one list, and the reply confirms that list. `TestSuspensionConfirmsOnlyTheAcknowledgmentsThatItHasCarried` fails without that.
