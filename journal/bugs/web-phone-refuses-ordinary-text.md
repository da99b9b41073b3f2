# The web phone refused or lost ordinary input

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** Punctuation after a link became part of its code or name. A name with a direction mark, or with over 48 Arabic letters, was refused. An incoming call emptied the form that it covered.
- **Cause.** A link's fragment ended only at white space. Contacts refused direction marks as control characters, and counted bytes. Each change of screen discarded the previous one.
- **Fix.** A fragment ends with a letter or a digit, and a shared link escapes a name's final punctuation. Contacts remove direction marks, and take 96 characters. The page keeps the screen that a call covers, until any other screen appears.
- **Cost.** A name in a link of release 8bd45e4d loses a final full stop.
- **Tests.** `TestPunctuationAfterALinkIsNoPartOfIt`, `TestNameWithADirectionMarkIsAccepted`, `TestNameLimitIsTheSameInEveryScript`, `TestScreensAcceptPastedTextAndMatchTheSettings`, `TestEveryCallerCanBeBlockedAndCausesNoBadge`.
