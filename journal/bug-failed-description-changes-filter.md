# A failed `Answer` or `Update` changed which candidates the filter passes

- **Found by.** A review of the SDK's code (a model).
- **Symptom.** After such a failure `SendMessage` returned nil and sent nothing for the first candidate of a component. After an ICE restart that the peer
  had rejected, it sent a second candidate of a component.
- **Cause.** The filter recorded candidates as announced before it or the core refused the data. It also kept only the latest ICE generation of each component.
- **Fix.** `runFilteredStep` restores the filter after any error, and the filter keeps an announcement for each generation.
- **Rejected.** Restoring the filter after the peer's rejection too. The peer has seen that offer, so its candidates do count as announced. A later
  candidate that states no username fragment is still attributed to that offer.
- **Cost.** Each operation copies two maps of usually one or two entries.
- **Test.** `TestFailedOperationKeepsTheAnnouncedCandidates` in `client`. All three cases fail without the fix.
- **What remains.** That attribution can pass a second candidate. `TestRejectedICERestartAdmitsNoSecondCandidate` is expected to fail. An untried idea is to
  restore only the username fragment when an update fails.
