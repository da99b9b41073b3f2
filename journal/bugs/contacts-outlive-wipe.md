# Open contacts were still readable after a wipe

- **Found by** an independent tester (a model), as a lead. A test of the bindings reproduced it.
- **Symptom.** After `WipeProfile`, `EncodeJSON` and `FindName` of an open `Contacts` still returned the names and addresses.
- **Cause.** The store returns its last readable contents after any failed read, and did not treat `ErrProfileChanged` differently. `mist phone` and the SIP gateway use the same store.
- **Fix.** That error empties the cached book, and `EncodeJSON` returns it.
- **Cost.** The same happens after another `Profile` has replaced the secret. The application must then open the profile again, as it already had to for an edit.
- **Test.** `TestContactsAreGoneAfterAWipe` in `client/mobile`.
