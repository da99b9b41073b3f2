# One damaged bit in `issuer.db` could exhaust memory or the disk

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** Of 500 damaged files, `issuer invite` ran out of memory with 2, wrote over 200 MB with 12, and named no remedy for 3.
- **Cause.** bbolt trusts the sizes and counts in its pages. The [earlier fix](damaged-issuer-database.md) caught only panics.
- **Fix.** Every command, and the issuer at its start, first checks the bounds of all pages and elements, and the freelist (`internal/app/issuer/pages.go`).
  With the same 500 trials, each command works or names the remedy.
- **Cost.** Each command reads the whole file. A running issuer does not repeat the check.
- **Test.** `TestDamagedSizeIsDetectedBeforeAnyWrite` in `internal/app/issuer`.

[Code rows](../code-rows.md) have since replaced the mechanism that this entry describes.
