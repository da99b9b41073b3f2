# One of 65,536 codes with a home offer lost that offer

- **Found by** an independent tester of the SDK (a model). No release had it.
- **Symptom.** `--home` failed with "the invitation code offers no regional home".
- **Cause.** The first 32 of the code's 36 characters also had a valid checksum, and the search in a message accepted the shortest candidate.
- **Fix.** `FindInvitation` first parses the whole text as a code, and otherwise prefers the longer candidate.
- **Cost.** None.
- **Tests.** `TestCodeThatStartsWithAValidCodeKeepsItsOffer`.
