# Adding the issuer again revived its revoked key

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** `[issuer]` was removed and later added with the same generations. Memberships of the revoked key were valid again.
- **Cause.** The removal kept the generations, from which the keys derive.
- **Fix.** The removal raises both, so `publish` refuses the old values and names the new ones.
- **Test.** `TestRemovedIssuerNeedsANewKey`.
