# An overloaded portal kept a hash of a woken phone's address

- **Found by** a review of the threat model's exemptions (a model).
- **Symptom.** While a portal limits, it holds the recent cost of each source, under 8 bits of a keyed hash of the address. The key is in the same memory. Whoever seizes the portal can
  therefore narrow the phones that have just registered to one attachment in 256, which is a single one on a small portal. A call makes a sleeping phone register.
- **Cause.** Only requests decayed those costs. When the load ended they stayed for 4 s, and sparse requests halved the rate of the decay, so a registration could remain for over 7 s. A
  woken phone may repeat its registration for 6 s, so the mark could outlast the promised 10 s. A caller can start and end such a load.
- **Fix.** The costs decay by the exact time, and a timer erases them after 0.5 s without a request. A registration is gone within 2.5 s.
- **Rejected.** Without any costs, one address could take a portal's whole capacity.
- **Cost.** A heavy source that pauses together with all others for 0.5 s starts with an equal share.
- **Test.** `TestOverloadedLimiterErasesTheSourceOfARegistration`. The leak was shown in the limiter, and not in a dump of a process.
