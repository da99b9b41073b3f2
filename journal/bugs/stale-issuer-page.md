# Damage inside a valid page of `issuer.db` restored codes and lost members

**Found by** a review of the journal (a model), and reproduced by tests that edit the file.

**Symptom.** A page with earlier contents, as a disk leaves it after a lost write, made a spent or cancelled code work. One changed bit spoiled a roster entry, or in the name of the
members' bucket emptied the roster. The issuer reported none of it. A changed bit alone restores no spent code, because its record is sealed.

**Cause.** bbolt has no checksum of its data pages, and the marker and the checkpoints describe only the last transaction.

**Fix.** Each transaction updates a sum of the CRCs of all invitations and members. Every command, and the issuer at its start, verifies it, and treats a mismatch
like a restored file: `recover` invalidates the codes and keeps the roster. The sum names its transaction, so one of an earlier release voids it and causes no error.

**Cost.** Each command reads all entries under the write lock. One damaged entry invalidates all codes.

**Still open.** A running issuer does not verify the sum, which would read the whole file for each batch of requests. Nor does the sum cover
the metadata or the keys of branch pages, whose damage can hide a code or a member from a lookup.

**Attempt that worked, and is left out.** The issuer verified the sum once in each transaction that spends an unused code, so renewals and invalid codes caused no scan.
A mismatch returned the error at which the server stops. `TestRunningIssuerRefusesASpentCodeOfAStalePage` then passed, as did the package's other tests in one run. A scan of 300,000 members with
entries of 200 bytes took 49 to 64 ms from the page cache, under the write lock. The code was undone only because no time remained for an independent tester.
Real processes were not run, and the metadata and branch pages stayed uncovered.

**Tests.** `TestStalePageDoesNotRestoreACode`, `TestDamagedRosterIsReportedAndRecoveryKeepsTheRest` and `TestTransactionOfAnEarlierReleaseIsNoDamage`
in `internal/app/issuer`. `TestRunningIssuerRefusesASpentCodeOfAStalePage` is expected to fail.

[Code rows](../code-rows.md) have since replaced the mechanism that this entry describes.
