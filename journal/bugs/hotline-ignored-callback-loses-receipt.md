# A phone erased its copy of a callback request that it had not rejected

- **Found by** a developer of the web phone (a model).
- **Symptom.** After `Ignore` or `ReportGone`, the phone could no longer restore a request that the hotline still had.
- **Cause.** Both have the local result of `Reject`, by which the phone decided.
- **Fix.** Only a rejection erases the copy.
- **Cost.** None.
- **Tests.** `TestOnlyARejectionOfACallbackErasesItsReceipt`.
