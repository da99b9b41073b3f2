# An outage of an operator's lighthouses kept the hotline open, and cost the first caller its turn

- **Found by** independent testers of the hotline and of the clients (models).
- **Symptom.** Callers waited for an operator whom nobody could reach. After an outage of 14 s, the first caller was kept from the free operator for 2 minutes.
- **Cause.** The hotline cannot take a caller's word for an early failure, so it treated one as a rejection.
- **Fix.** The hotline probes the operator itself, and offers it no caller until the result. A caller avoids an operator only after a repeated failure. A false result causes one probe, and closes nothing.
- **Cost.** An early failure takes the operator out for a round trip, and can wake its phone once more.
- **Tests.** `TestOperatorWhoseGroupIsDownClosesTheHotline`, `TestFirstCallerKeepsItsTurnThroughAnOutageOfTheOperatorsGroup`, `TestCallerWhoAloneCannotReachAnOperatorDoesNotBlockTheQueue`.
