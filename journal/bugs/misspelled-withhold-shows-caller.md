# A misspelled request to withhold the caller ID placed a call with it

- **Found by** an independent tester of the SDK (a model). No release had it.
- **Symptom.** `call --withheld ADDRESS` in the terminal, and `141ADDRESS` at the SIP gateway, rang the callee with the caller's name and address.
- **Cause.** [The search for an address in a message](text-around-links-and-codes.md) had replaced `ParseAddress`, which then discarded an unknown option or dial prefix.
- **Fix.** `ParseAddress` is strict again, and with it `Resolve`, `UnmarshalText` and the bindings. The search is the separate function `FindAddress`. Only the web phone's **Add a contact** uses it, which places no call.
- **Cost.** None.
- **Tests.** `TestDialedAddressWithOtherTextIsRefused`.
