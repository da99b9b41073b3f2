# A reverted update discarded the candidate of a later ICE restart

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** A phone's answer was lost in an outage, at the end of which it restarted ICE. The restart succeeded, but its trickled candidate never reached the peer.
- **Cause.** [An earlier fix](failed-description-changes-filter.md) made the ICE generation unknown at every revert, also if a later offer had already set it.
- **Fix.** A revert leaves the filter alone while an offer is pending. The failure of that offer still makes the generation unknown.
- **Test.** `TestRevertedUpdateKeepsTheCandidateOfAPendingICERestart` in `client` fails without the fix.
