# Ordinary text around a link, a code or an address was refused

- **Found by** independent testers of the web phone and of field failures (models).
- **Symptom.** "My address: mist1…" and a code with a full stop were mistyped. A bootstrap file with joined, quoted lines and a saved mail in base64 were refused. Only the first portal link of a message was added.
- **Cause.** The parsers expected the bare value, the quote mark discarded the text before it, and nothing decoded MIME.
- **Fix.** `FindAddress` and `FindInvitation` look for one value with a valid checksum, and refuse a text with two. `AddPortalLink` adds every link of the network in one write. `install` decodes the text parts of a mail. `ParseAddress` and the operators' lists stay strict.
- **Cost.** None.
- **Tests.** `TestAddressIsFoundAmongOtherWords`, `TestCodeIsFoundAmongOtherWords`, `TestEveryPortalLinkOfAMessageIsAdded`, `TestQuotedBootstrapFileIsInstalledFromOneLine`, `TestPortalLinkIsInstalledFromAMailInBase64`.
