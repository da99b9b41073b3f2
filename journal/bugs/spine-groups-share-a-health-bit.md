# Two spine groups could share a bit of the health report

- **Found by** an independent tester of the routers (a model), by reading.
- **Symptom.** With only the groups 1 and 33, the failure of one would mark both, and its phones would stay.
- **Cause.** A report has 32 bits, and group IDs are never reused.
- **Fix.** The authority skips IDs whose bit another spine group has. With more than 32 groups, or with IDs that are already assigned, groups can still share a bit. Phones then
  leave the healthy one too, provided that a group with another bit exists.
- **Test.** `TestNewSpineGroupSharesNoHealthBit`.
