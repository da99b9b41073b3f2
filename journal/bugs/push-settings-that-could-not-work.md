# Two settings of the push gateway were accepted, but woke no phone

- **Found by** an independent tester of field failures (a model).
- **Symptom.** A service that was listed as `https://HOST:443` matched no endpoint without the port. A VAPID contact at `localhost` was valid, although Apple's service refuses it.
- **Cause.** Origins were compared as strings, and the contact was checked only for its scheme.
- **Fix.** Both origins are normalized first, by the function that also forms the VAPID audience. A contact at `localhost` is refused if Apple's service is listed.
- **Cost.** A topology file with that contact and that service must be corrected before its next publication.
- **Tests.** `TestServiceWithTheDefaultPortMatchesAnEndpointWithoutIt`, `TestContactAtLocalhostIsRefusedForApplesPushService`.
