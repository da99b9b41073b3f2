# Retiring a signer erased the missed calls of a phone's own contacts

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A contact called a phone that was off, and the operator then retired the key that had signed its certificate. If the phone had blocked anybody, or accepted only contacts, it erased the record without a report.
- **Cause.** A report without a listed signer was screened a second time, as a withheld call.
- **Fix.** It is screened only by the caller's address, which the handshake proves.
- **Cost.** A blocked member with a modified phone can cause a report without a name, from an address that belongs to nobody, unless only contacts may call. [A later fix](self-made-certificate-is-reported.md) prevents that.
- **Tests.** `TestOldRecordOfARetiredSignerIsScreenedByItsKeyAndReportedWithoutAName`.
