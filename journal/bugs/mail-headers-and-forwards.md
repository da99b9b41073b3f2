# A link in a saved mail's headers or in a forwarded mail was not found

- **Found by** an independent tester of the SDK (a model), by reading.
- **Symptom.** `mist phone install` missed a link in the subject of a mail in base64, and in the base64 body of an attached mail.
- **Cause.** `decodeMail` returned only the body, and did not decode `message/rfc822`.
- **Fix.** It appends the header values, and decodes attached mails.
- **Cost.** None.
- **Tests.** `TestDecodedMailKeepsItsHeadersAndForwardedMails`.
