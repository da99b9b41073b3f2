# The console truncated a long line in a terminal

- **Found by** an independent tester of the clients (a model).
- **Symptom.** After `answer` with a pasted description of 6,000 bytes, the caller connected with the first 4,089, and neither side saw an error.
  A pasted tab disappeared, and a bracketed paste ended the phone.
- **Cause.** golang.org/x/term discards the keys beyond 4,096 characters, and tabs. It returns a bracketed paste with `ErrPasteIndicator`, which the console took for a failed input.
- **Fix.** The console refuses a line of that length, and names `--description-file`. It keeps tabs. The console and the passphrase prompt accept a bracketed paste.
- **A gap in the first version,** found by a tester of the fix (a model). One Backspace hid the truncation, so the console now remembers a discarded key.
  A second tester (a model) recalled a refused line from the history, which now omits it (`TestTruncatedLineAffectsNoLaterLine`).
- **Rejected.** The library's callback can extend a line beyond its limit, but redraws the whole line for each key.
- **Test.** `TestTerminalReturnsALineWholeOrReportsItsTruncation`.
