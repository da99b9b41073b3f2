# A list without a header could certify private notes as names

- **Found by** an independent tester of the operator's lists, and refuted as a limit by a reviewer (models).
- **Symptom.** With the notes in the first column, or a header in an unknown language, each callee saw a member's private note as the certified name.
- **Cause.** Without a known header the reader took the first of two columns for the name. Both are free text.
- **Fix.** A list without a header may have only one column. A new tester (a model) then showed that the note "member" in the first cell passed for a heading, so that word now needs a second known heading.
- **Cost.** A list of names and notes needs the header `name,note`.
- **What remains.** The unknown heading of a single column still gets a code, which shows nothing private.
- **Test.** `TestAmbiguousInviteesAreRefusedWithTheCause`.
