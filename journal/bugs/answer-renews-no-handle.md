# The callee of an anonymous call stayed in it after a key rotation

- **Found by** seed 211020 of the explorer at e2efa41f (`no-recovery`).
- **Trigger.** An anonymous caller loses power before it has confirmed the ANSWER or an OFFER, and its lighthouse group's key is replaced before it logs in again.
- **Cause.** Only a PROBE asked for a new peer handle, and a call with an unconfirmed request sends none. The old handle stopped opening, so the caller's lighthouses could not answer `gone`. That callee cannot send a query.
- **Fix.** Every repeated request of a call asks for the renewal.
- **Test.** `TestUnconfirmedRequestOfAnAnonymousCallRenewsItsHandle`.
