# A damaged `issuer.db` crashed `serve` and `recover`

**Found by** an independent tester who tried other projects' field failures (a model).

**Symptom.** With a truncated file or zeroed pages, both commands ended with a panic or a bus error. A disk that filled during the first start left such a file.

**Cause.** bbolt has checksums only for its two metadata pages, and reads the others through a memory mapping.

**Fix.** Every access turns panics and memory faults into an error that names the file and the remedy, and a running issuer stops with it.
A creation that fails removes its file. `recover` leaves a damaged file to the operator, because it may hold the only roster.

**Limit.** Later fixes added checks of the [structure of each page](damaged-issuer-page-sizes.md) and of [the entries](stale-issuer-page.md).

**Tests.** `TestDamagedDatabaseGivesAnError` and `TestFailedCreationCanBeRepeated` in `internal/app/issuer`.
