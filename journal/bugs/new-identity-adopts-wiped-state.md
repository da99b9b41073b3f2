# A new identity registered as the wiped one

**Found by.** An independent tester of the SDK (a model).

**Symptom.** An application with its own `Storage` was killed in `WipeProfile`, and then created an identity. `Login`
succeeded, but the new address never rang, and calls to the wiped address caused pushes. The old contacts were back too.

**Cause.** The wipe removes the key first, and creation looked only for a key. The remaining `state.json` held a resumption
secret, which registers its identity without the private key.

**Fix.** Creation first removes every record of an application's `Storage`, and of a directory with an interrupted import or
wipe. `state.json` also names its identity, and the state of another one is replaced. A directory that has merely lost its
key file keeps its contacts.

**Cost.** One optional field in `state.json`. A profile that an earlier release has already mixed up is not detected;
deleting its `state.json` repairs it.

**Tests.** `TestNewIdentityAdoptsNothingAfterInterruptedWipe` and `TestStateOfAnotherIdentityIsReplaced` in `client`.
