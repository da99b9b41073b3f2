# A blocked member could cause reports from invented addresses

- **Found by** an independent tester of the fixes for calls (a model).
- **Symptom.** A modified phone called with a new key and a self-made certificate. The callee reported a missed call from that address, although it had blocked the member and ignored withheld calls.
- **Cause.** The phone [took every unlisted signer for a retired one](retired-signer-erases-missed-calls.md).
- **Fix.** The directory lists the last four retired keys of the authority, and of the issuer. A record with any other unlisted signer must also pass the screening of a withheld call, which any member can place.
  It is not simply erased, because the phone's directory may be older than the signer.
- **Cost.** Up to 280 bytes of the directory. A signer that release 8bd45e4d has retired is listed from the next publication on. Whoever has seized a retired key, and is a member, can still cause such reports.
- **Tests.** `TestRecordWithASelfMadeCertificateIsNotReported`, `TestDirectoryListsTheRetiredSigners`.
