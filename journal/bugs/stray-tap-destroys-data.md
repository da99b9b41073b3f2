# A stray tap erased data or dialed someone

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** A double tap on Hang up cleared the calls, and one on Block deleted the contact. A tap just after the peer's hang-up dialed the person beneath. A failed restore deleted a server link.
- **Cause.** A new button took taps at once, and four actions that cannot be undone asked nothing. A restore erased the profile first, and kept its links only in the page's memory, for the case of success.
- **Fix.** Buttons ignore a pointer for 0.7 s after the set of buttons, rows or warnings has changed. The four actions ask first. A restore saves the links and the server file in the page's own record, and the next profile gets them.
- **A bug in the first fix,** found by a new tester (a model). The restore also carried the site's own bootstrap file over, which replaced the backup's newer one. It now carries only a file that the user has added.
- **Cost.** A deliberate tap within that time must be repeated.
- **Tests.** `TestStrayTapDestroysNothingAndDialsNobody`, `TestFailedRestoreKeepsTheServerLink`, `TestRestoreKeepsTheServerFileOfItsBackup`.
