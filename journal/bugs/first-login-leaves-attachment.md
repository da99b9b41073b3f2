# A first login left an attachment for its whole lease

- **Found by** an independent tester of privacy (a model), in the dumps of real portals.
- **Symptom.** For up to 164 s, a portal showed that the phone at one address had just logged in for the first time.
- **Cause.** The phone left the portals that had supplied its directory without a detach.
- **Fix.** It detaches before it chooses its region. That costs two packets.
- **Test.** `TestCloseDetachesFromBothPortals`.
