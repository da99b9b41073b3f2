# A cancelled download counted as a backup

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** The web phone said "Saved.", and stopped asking for a backup, although no file existed.
- **Cause.** It recorded the backup when it started the download. No browser tells a page how a download has ended.
- **Fix.** The request stays until the user confirms that the file is saved.
- **Cost.** One more tap.
- **Tests.** `TestEvictableStorageAsksForABackup`, which had asserted the wrong behavior.
