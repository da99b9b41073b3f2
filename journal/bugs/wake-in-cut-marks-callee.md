# During a cut, a call from abroad marked a sleeping phone at its portals

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** A push woke a global member in a region that was cut off. Its two attachments stayed unregistered until the repair, while those of the idle phones were registered.
- **Cause.** Only a spine could tell a portal that a waiting phone was a member's. The same held for a wake that relays kept refusing for overload.
- **Fix.** A wake that has had no such frame after 4 s shows its portals a hash of the member pass, which their views let them verify. All members have the same, and the portal keeps only the usual flag.
- **What else was considered.** A portal that registers every attachment during a cut would let an outsider fill its WebSockets just then. One that clears every flag would mark the woken phones after the repair.
- **Cost.** Up to two more keepalives in a wake that takes over 4 s. It needs one publication after the upgrade, and does not help a phone of release 8bd45e4d.
  Whoever has watched a running portal can register attachments until the authority's key is replaced, as a former member can.
- **Tests.** `TestWakeInACutLeavesNoUnregisteredAttachment`, `TestOutsiderStaysUnregisteredInACut`.
