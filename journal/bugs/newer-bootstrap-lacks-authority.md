# A new bootstrap file did not introduce the authority's new key

- **Found by** a script that follows the documented replacement of the authority's key, with running phones.
- **Symptom.** `mist phone install bootstrap.pem member.pem` refused the reissued membership, and advised installing the current bootstrap file, which it had just installed.
- **Cause.** A bootstrap file accepts the directories of the last day, because portals may still serve them. A profile with such a directory took the authorities from it, although the file was newer. A phone that had not yet fetched
  the directory with the new key therefore trusted only the old one, and would also have refused each directory that the new key signed.
- **Fix.** The newer of the two names the authorities (`TestNewerOfBootstrapAndDirectoryNamesTheAuthorities`).
