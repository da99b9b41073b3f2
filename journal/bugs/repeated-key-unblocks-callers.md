# A repeated key in the contacts file unblocked callers

**Found by** an independent tester of the phone's commands (a model).

**Symptom.** With a second `"blocked"` list in a hand-edited `contacts.json`, the callers of the first list rang, and the next edit erased
that list. A hand-typed name in NFD, or with a trailing space, was listed but could not be blocked or removed.

**Cause.** `encoding/json` keeps the last value of a repeated key, in any letter case. The search for a name normalized only the query.

**Fix.** A key that is repeated in any object of the file is an error that names it. As with any unreadable contacts file, calls are deferred
and nothing is overwritten. The search falls back to the normalized stored names, so that a name which was found before keeps its address.

**Cost.** A second pass over the file for each read.

**Tests.** `TestUnreadableFileKeepsBlocksAndIsNotOverwritten` and `TestContactWithAnUnnormalizedStoredNameIsFound` in `internal/app/contacts`.
