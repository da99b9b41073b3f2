# A ringing phone waited 7 s for a new TURN credential

- **Found by** an independent tester of recent fixes (a model).
- **Symptom.** After [a new TURN secret](new-turn-secret-fails-calls.md), `GetICEServers` took 7 s at a ringing phone, and failed with a shorter context.
- **Cause.** Its registration followed an invite, so the acknowledgment waited for the fence. The core passed on the credential of the commit only during a login.
- **Fix.** `EventCommitted` also reports the commit of a registered phone.
- **Test.** `TestRingingPhoneGetsANewTURNCredentialBeforeTheFenceEnds` in `client` fails without the fix.
