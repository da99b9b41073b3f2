# A failed `Answer` or `Update` changed which candidates the filter passes

- **Found by.** A review of the SDK's code (a model).
- **Symptom.** After such a failure `SendMessage` returned nil and sent nothing for the first candidate of a component. After an ICE restart that the peer
  had rejected, it sent a second candidate of a component.
- **Cause.** The filter recorded candidates as announced before it or the core refused the data. It also kept only the latest ICE generation of each component.
- **Fix.** `runFilteredStep` restores the filter after any error, and the filter keeps an announcement for each generation.
- **Rejected.** Restoring the filter after the peer's rejection too. The peer has seen that offer, so its candidates do count as announced. A later
  candidate that states no username fragment was still attributed to that offer.
- **Cost.** Each operation copies two maps of usually one or two entries.
- **Test.** `TestFailedOperationKeepsTheAnnouncedCandidates` in `client`. All three cases fail without the fix.
- **A second fix.** That attribution passed a second candidate. After a rejected, crossed, expired or reverted update, a candidate without a username
  fragment now passes only if the peer has none for its component, and counts for every generation. A later description also prefers the candidate of its own generation.
  Restoring only the username fragment was rejected: a late candidate of the failed restart would then count for the wrong generation.
  The tests are `TestRejectedICERestartAdmitsNoSecondCandidate` in `client`, and the two with `AfterAFailedRestart` in `sdpfilter`.
