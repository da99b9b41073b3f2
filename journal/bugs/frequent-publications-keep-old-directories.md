# Frequent publications kept old directories valid for new phones

**Found by** a review of the journal and the documents (a model).

**Symptom.** With less than a day between any two publications, every new bootstrap file accepted the first directory, with keys that had long been replaced.

**Cause.** `Bootstrap.OldestVersion` advanced only if the last publication was older than `timing.SubmissionPeriod`.

**Fix.** The authority records when each recent directory was signed, and uses the newest that is that old.

**Cost.** Up to 256 entries in `authority.json`.

**Test.** `TestFrequentPublicationsAdvanceTheOldestDirectory` in `internal/config/authority`.
