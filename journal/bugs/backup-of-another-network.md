# The web phone restored another network's backup

- **Found by** an independent tester of the web phone (a model).
- **Symptom.** It showed "Ready for calls", although no member of the site's network could call it. It also did not say that a restored phone has no password.
- **Cause.** A backup has its own bootstrap file, which nothing compared with the site's.
- **Fix.** The page erases the imported profile again unless that verifies the site's file. The user can overrule this, because a backup from before a replacement of all keys looks the same.
  Installing the site's file instead would send another network's identity to this one's lighthouses.
- **Cost.** Such an old backup needs one more tap.
- **Tests.** `TestBackupOfAnotherNetworkIsRefused`.
