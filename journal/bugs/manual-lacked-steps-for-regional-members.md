# The manual lacked the steps of four repairs

- **Found by** an independent tester of the operators' tools (a model).
- **Symptom.** After a lost regional lighthouse, the runbook left its home's gateways with their old file. A regional member could not be readmitted or moved to a new network by the manual,
  and a blocked phone that had missed replacements of the authority's key refused a new link.
- **Cause.** Each repair was possible, but the manual omitted a step, and the phone's error did not name it. The runbook also said that a home holds no key of the rest of the network.
- **Fix.** The manual has those steps, and lists what a home holds. The error names `--offer-home`.
- **Cost.** A home whose number changes in a new network still needs new identities, because the number is part of each address.
- **Tests.** `TestNewBootstrapFileLetsAnOutdatedPhoneAcceptANewLink` follows the last repair.
